# TE3, TE4, TE5. More respelled references and names were paid twice

## How it showed

**Found by** an independent test of the fixes to clients and files.

LibreOffice saved the reference `2027.010` as `2027.01`, and `10.1.5` as `10.01.2005`. It saved the name `012.345.678` as `12345678`. Each was paid again. 249b0461 had refused the first, so the fix of CN3 caused that one.

## Cause

Three digits after a mark were read only as a group. A year had two digits or four. A name was looked up with zeros or with groups, and never both.

## Fix

A text has every reading, as a number and as a date. Rounded percentages, reduced fractions and dates with a weekday are traced too.

## Cost

An import looks up as many as twelve more spellings for each new name of digits.

## Tests

`a_reference_is_known_in_another_spelling`, `a_reference_is_known_by_what_is_left_of_it`, `a_number_is_looked_up_with_both_zeros_and_groups`
