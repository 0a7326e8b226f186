# CN10. A resend exited 1 while unknown

## How it showed

**Found by** an independent test of clients. A payment that was made read as refused while its shard was down.

## Cause

Passing failures were plain errors.

## Fix

They exit 6.

## Tests

`a_resend_that_cannot_look_its_payer_up_is_unknown_and_not_refused`.
