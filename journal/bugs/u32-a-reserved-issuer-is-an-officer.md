# U32. An interrupted `kedge currency add` left the issuer's key an officer

## How it showed

**Found by** a reading of the journal, and an independent test then reproduced it.

After a kill, the export showed the issuer as an officer, which may open accounts.

## Cause

The reservation borrows an officer's role, because no step can change one.

## Fix

A reserved account has no rights at level 4, and below it the leader refuses its batches. The export calls it `reserved_issuer`.

## Cost

None.

## Tests

`a_reserved_issuer_opens_no_account`
