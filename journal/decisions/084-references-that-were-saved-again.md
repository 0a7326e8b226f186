# 084. References that a spreadsheet has saved again

## The problem

A file's line is known by its reference. A spreadsheet turns `000417` into `417`, `2027-01-31` into `1/31/2027`, and 16 digits into `2.02701E+15`. At 9ce1192c each such line was paid again, with exit 0.

## Options

| Option | Why not |
|---|---|
| Store references in a normal form | It changes what payees see, misses what is already paid, and cannot undo rounding. |
| Refuse a line whose payee and amount were paid before | That is every salary. The flag that waives it would soon be in every script. |
| Refuse references that a spreadsheet could change | That is every invoice number and date, and old files would still be paid twice. |
| Call a similar reference paid | A wrong guess leaves somebody unpaid in silence. |
| **Refuse a similar reference, and name both** | Chosen. A wrong guess costs an edit. |

`cli/pay/file/resaved.rs` reads a spelling as words, as a number and as a date. Two spellings with one value raise a doubt if the payee is the same.
If one is only a remnant of the other, such as a rounded number or garbled text, the amount must be the same too. Two lines of one file are compared as well, since people join copies.
The lines are indexed by these values, so a statement's line costs a few lookups.

## False alarms

Sorting a date's numbers would take `2027-01-08` for `2027-08-01`, so dates are parsed, and two in one layout are never one date.
`the_references_of_one_series_are_never_taken_for_each_other` has 13 series of 1,500 to 2,999 references, and finds no pair.

Some remain, because a spreadsheet really makes one of the other: `2027.1` and `2027.10`, or 16-digit numbers of which one ends in 0. The message gives the reference in hexadecimal, which is taken as it is.

## Limits

The forms were written from knowledge of spreadsheets; no spreadsheet program was run. Month names are known in seven languages. A line whose payee was edited as well is a new payment.
