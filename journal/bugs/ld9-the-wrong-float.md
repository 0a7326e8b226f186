# LD9 and R12. A float in the wrong currency, and a repayment to the wrong float

## How it showed

**Found by** an independent test of other reports' leads, and a reading of the code.

`float:EUR` was opened in dollars, and no limit in euros could ever be changed. A line that `float:XXX` had lent was repaid to `float:USD` once the currency had that code.

## Cause

The lender is known only by a name, which nothing checked, and which follows the code.

## Fix

A teller opens `float:CODE` only in that currency. A line is repaid only to an account that the tills of its bucket show to be owed that much, or to one that the caller names ([461](../decisions/461-lenders-and-funds-from-tills.md)).

## Cost

No account records its lender. So a line from an import, or from history that is pruned, cannot be lowered until its caller says whom to repay.

## Tests

`test_a_float_opens_only_in_its_own_currency` and `test_each_line_goes_back_to_the_float_that_lent_it`

TH6 has `test_a_limit_is_taken_away_while_only_the_shard_of_its_borrower_and_float_runs`.

## What cannot be told

An account has 1,000 on credit, and both floats have a till in its bucket. In one history the older float lent it. In another the newer did, and in a third an import. Once those blocks are pruned, the account and the tills are the same in all three, and ordinary payments can make the floats' balances the same too. 249b0461 stored no lender, so no fix can reach its lines.

For an import's line, the released manual says both that the issuer pays the limit and that a lower limit goes back to the float. The import thus tops the float up, and sending the money elsewhere would change documented behaviour. That was the reason for guessing the float. The teller now refuses, as `test_an_imported_line_is_repaid_only_to_the_account_that_is_named` shows.
