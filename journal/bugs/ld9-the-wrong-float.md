# LD9 and R12. A float in the wrong currency, and a repayment to the wrong float

## How it showed

**Found by** an independent test of other reports' leads, and a reading of the code.

`float:EUR` was opened in dollars, and no limit in euros could ever be changed. A line that `float:XXX` had lent was repaid to `float:USD` once the currency had that code.

## Cause

The lender is known only by a name, which nothing checked, and which follows the code.

## Fix

A teller opens `float:CODE` only in that currency. A standing line goes back to `float:XXX` if that has a till in the borrower's bucket and the newer float has none. The newer is asked about first: otherwise every such change needed the shard of the older name (TH6).

## Cost

No account records its lender. So where both floats have lent in one bucket, the newer is repaid. A line that `kedge import` lent from the issuer is still repaid to the float.

## Tests

`test_a_float_opens_only_in_its_own_currency`. R12 has only the script that found it.
