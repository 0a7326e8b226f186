# MO10. A dealer could not tell which exchange a debit was for

## How it showed

**Found by** an independent test of holds, exchanges and limits.

The dealer's line was a transfer to an unknown account, with no reference or metadata.

## Cause

The payment into the till was made with neither.

## Fix

That payment, and any payment back, has the leg's reference and the call's metadata.

## Cost

The metadata is stored twice.

## Tests

`a_dealers_debit_has_the_reference_and_metadata_of_its_exchange`
