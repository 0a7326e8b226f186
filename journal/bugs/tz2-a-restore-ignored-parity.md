# TZ2. A restore ignored parity

## How it showed

**Found by** an independent test of the fix of K1.

One bit flipped in the evicted block that froze an account. After a restore, the account paid.

## Cause

The restore's reader and parity were written at the same time, and the reader took the plain read.

## Fix

It takes the read that mends, and so may write that one object.

## Tests

`test_a_restore_keeps_a_freeze_whose_stored_block_has_rotted`
