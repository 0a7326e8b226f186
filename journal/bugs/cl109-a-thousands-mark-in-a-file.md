# CL109. `kedge pay` paid 1 for `1,000€` on stdin, and for `1,000 rent` in a file

## How it showed

**Found by** an independent tester, on real processes, while testing the fix of CL107.

On stdin, `1,2,1,000€` paid 1. In a file, `1,2,1,000 rent` paid 1, and `7,2,+100,000` paid 100. The rest of the amount became the reference, and the command exited 0.

## Cause

`--stdin` took three digits for a reference if anything but a point or a space was joined to them. `--file` only counted columns, and a line with a thousands mark that lacks another comma has the right number.

## Fix

Both modes have one rule. An amount of up to three digits may not be followed by a field that begins with exactly three digits. In a file that holds for whichever column comes next.
A field that begins with eight hexadecimal digits is taken as an id, since one random id in eleven would otherwise be refused.

The message says how to mean it: write the amount with four digits, as in `0001`. Tabs on stdin do too, and so do quotes in a file. The advice never touches the reference, by which a paid line is known.
For the same reason, a file's line that has been paid as it is written is not refused. Its result shows the amount that was paid.

## Cost

An amount below 1,000 needs its zeros before a field such as `101`, `123-456` or `123 Main St`. A script that feeds such lines now stops, with nothing wrong sent.
The field may be a random id that is short or not hexadecimal, such as `123abcd` or `428kq0z7m1xw`. In a file whose payee follows its amount, it may be an account of three digits.

This fix left decimal commas, as in `1,2,1,50`, and longer amounts, as in `1000,000`. [Decision 083](../decisions/083-one-reader-and-whole-amounts.md) refuses those too, and its message advises quotes.

## Tests

`a_comma_that_could_be_a_thousands_mark_is_refused_until_the_amount_is_made_plain`, in `crates/cli/tests/lines.rs`, fails without the fix.

On real processes, the earlier program paid 105 random files with spaces, quotes, hexadecimal references and such digits. The new one ran each again, exited 0 and sent nothing.

## Review

An independent tester gave 34 inputs to the command on real processes, with signs, no-break spaces, quotes, a byte order mark, each kind of line break and other orders of columns. The first cases were refused, and the test fails with the earlier program.
The forms in the documents' examples were paid, and `review.promises` passed `odd_input`, `silent_payees`, `kills` and `a_backup_is_restored`.

Only the comma after the amount is looked at. Under the header `payer,payee,reference,amount`, the line `1,2,1,500` pays 500 with the reference `1`, which is what an honest line of that form means.
