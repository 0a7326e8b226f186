# CN12, K15, U13. A respelled name was funded again

## How it showed

**Found by** an independent test of clients, and a review of the journal and the known issues. `10-12` became `12-Oct`, and was funded twice.

## Cause

Only a sample of whole numbers was looked up, and rounding was judged by statistics.

## Fix

Every new number is looked up, round names need a confirmation, and other doubtful names are compared with earlier imports. That costs about 20 lookups for a new number.

## Tests

`a_respelled_name_is_not_funded_again_among_any_number_of_new_ones`.
