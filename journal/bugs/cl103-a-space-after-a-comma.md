# CL103. `kedge pay --file` took a space after a comma for part of another payment's reference

It was a cost of [CL100](cl100-a-reference-with-spaces-round-it.md). The programs of 898926de pay both files below.

## How it showed

**Found by** an independent tester, on real processes, while testing CL100.

A file paid the hexadecimal reference `2031` and zeros, which is a space and a `1`. A later file had the line `16, 499, 1, 1`, with another payee and amount.
It was refused with `16/0 has paid this reference`, though that line's reference is `1`. A file with both kinds of line was refused in the same way, if only the hexadecimal one had been paid.

Nothing was sent. It took a payer that had paid the very bytes of the field, spaces and all, by `--reference` or in hexadecimal.

## Cause

`check` did not tell spaces that were meant from those that only follow a comma, and refused for either.

## Fix

It came with that of [CL105](cl105-a-spaced-reference-paid-during-a-run.md). If the payee or the amount has spaces too, those round the reference are the file's layout, and count for nothing.
A payment whose very reference is on another line of the file belongs to that line.

## Cost

A line that shares its payee or its amount with such a payment may be an edit of it, and is still refused. So is `1,12,2, 1`, whose one space may be meant. The message now says that the spaces differ, and how to have the line paid.

## Tests

`a_space_after_a_comma_does_not_make_a_line_into_another_payment`, in `crates/cli/tests/payouts.rs`, fails without the fix.

## Review

An independent tester reran the case on real processes. With another payee and amount, the earlier program refused the line, and this one paid it. With the same amount it is still refused, as the cost says. The test fails with the earlier program.
