# UI2. A respelled line was paid while its hold was open

## How it showed

**Found by** an independent test of the fixes to clients. A hold had the reference `4711-01`. A line with `Jan-11` for the same payee was paid, and the capture then paid again.

## Cause

This is the rest of [UG1](ug1-captured-line-paid-again-when-respelled.md). The statement shows an open hold as a payment to the hold's own account, so no clue that rests on the payee could match.

## Fix

The command reads whom each open hold is for, and notes it under that payee too, until it is released. It costs one lookup for each account of the payer's own bucket that it has paid.

## Test

`a_line_is_held_back_under_another_spelling_until_its_hold_is_released`.
