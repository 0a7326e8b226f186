# RV4. Once the treasury had a new owner, no backup restored with its owners

## How it showed

**Found by** an independent test of backups.

The restore called the right seed wrong. The only way on took the treasury and every issuer from their owners.

## Cause

The seed was checked against the treasury's present owner.

## Fix

Every account keeps its owner. The seed must give the treasury's present owner, or its first one by the starting accounts beside the genesis. Any other is refused, unless `--keep-owners` is given.

The first fix took any seed that lay beside the genesis. An independent test put another ledger's there, and got a treasury that could not pay (TG3).

## Cost

None.

## Tests

`a_treasury_that_has_had_a_new_owner_keeps_it`
