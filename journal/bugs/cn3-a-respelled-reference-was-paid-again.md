# CN3, CT2, CN22, K14. A respelled reference was paid again

**Ended** by [decision 481](../decisions/481-runs-instead-of-guesses.md), which replaced the guesses below with `--run`.

## How it showed

**Found by** an independent test of clients. `4711-01` became `Jan-11`, and was paid twice.

## Cause

The check listed the forms that spreadsheets were known to write.

## Fix

With the same payee and amount, a line is held back unless something shows that its reference is new. After an edit of the payee or the amount, a reference is found by its value. That covers a short date with no century, in any language of the Unicode CLDR, such as `sty-11` for `4711-01`. Lost zeros and garbled text are found after an edit of both.

A line is also held back after one edit if it is what a spreadsheet shows for the paid reference: a date with its century cut or a year added, a time that gained or lost its `PM`, a percentage or time with two decimals, a number that lost or gained an exponent, or text with `?` for its letters. That goes one way only, so one series does not meet itself.

## What the guesses left of K14

A line is paid if its reference became a date and both its terms were edited, or if one was edited and the respelling is unknown.

After round trips through LibreOffice in three languages, each with the amount edited, 9 of 262 changed references are paid again. Without the rule for what is shown, 89 were, and 25 without its percentages, fractions and times typed with `PM` or decimals. Those left are formulas, which can give any text. A date's serial number, such as `46418`, can be the payee's next invoice. A reduced fraction, such as `1 1/2` for `1 2/4`, can be a number and another day. To hold those back would refuse ordinary files.

A build that compared values whatever the terms held back `Jan-27` after `2027-01`. It also refused right files in two tests, such as `2027.10` after another payee's `2027.1`. It was not committed.

Take `1,11,1,2027-01` as paid, and a file with `1,12,2,Jan-27`. That is the old line with every cell changed, or another payee's January. The ledger and the file are the same in both, and the second is an ordinary file that must need no flag. So no rule gets both right.

## Tests

`a_run_pays_no_line_again_however_its_file_is_saved_or_edited` and `a_value_that_was_paid_with_no_run_is_not_paid_again_in_one`
