# RV4. Once the treasury had a new owner, no backup restored with its owners

## How it showed

**Found by** an independent test of backups.

The restore called the right seed wrong. The only way on took the treasury and every issuer from their owners.

## Cause

The seed was checked against the treasury's present owner.

## Fix

Every account keeps its owner. The seed beside the genesis is taken, with a remark if it no longer gives the treasury's key. A seed that is named and does not fit is still refused, unless `--keep-owners` is given.

## Cost

None.

## Tests

`a_treasury_that_has_had_a_new_owner_keeps_it`
