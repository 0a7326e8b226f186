# LD9 and R12. A float in the wrong currency, and a repayment to the wrong float

## How it showed

**Found by** an independent test of other reports' leads, and a reading of the code.

`float:EUR` was opened in dollars, and no limit in euros could ever be changed. A line that `float:XXX` had lent was repaid to `float:USD` once the currency had that code.

## Cause

The lender is known only by a name, which nothing checked, and which follows the code.

## Fix

A teller opens `float:CODE` only in that currency. A standing line goes back to `float:XXX` if that has a till in the borrower's bucket and the newer float's till there has never paid the borrower. That till's statement is read only if the older float has a till too, or its name cannot be read at once. So a line of the newer does not need the shard of the older name (TH6).

## Cost

No account records its lender. So where both floats have lent in one bucket and the newer till's history is pruned, the newer is repaid. A line that `kedge import` lent from the issuer is still repaid to the float.

## Tests

`test_a_float_opens_only_in_its_own_currency` and `test_each_line_goes_back_to_the_float_that_lent_it`

TH6 has `test_a_limit_is_taken_away_while_only_the_shard_of_its_borrower_and_float_runs`.

## What cannot be told

An account has 1,000 on credit, and both floats have a till in its bucket. In one history the older float lent it. In another the newer did, and in a third an import. Once those blocks are pruned, the account and the tills are the same in all three, and ordinary payments can make the floats' balances the same too. 249b0461 stored no lender, so no fix can reach its lines.

For an import's line, the released manual says both that the issuer pays the limit and that a lower limit goes back to the float. The import thus tops the float up, and sending the money elsewhere would change documented behaviour. Recording the lender of new lines was not built. `test_a_float_is_not_repaid_what_an_import_has_lent` is expected to fail.
