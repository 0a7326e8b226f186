# TU7. A freeze that was called off was carried out after a restore

## How it showed

**Found by** an independent test of the documented promises.

A retry that had got `key_cancelled` before the backup froze the account after the restore.

## Cause

In another owner's account, only the key's twin is cancelled. The teller looked for a request's first key alone among the old keys.

## Fix

It looks for both keys. A refund's second key is still passed over, since no old leg can be refunded.

## Test

`a_freeze_that_was_called_off_is_not_carried_out_after_a_restore`
