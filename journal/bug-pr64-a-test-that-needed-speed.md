# PR64. A test of the front door failed on a starved machine

## How it showed

**Found by** the project's own tests, at a load average of about 100 on 32 cores.

A call of `one_connection_can_be_kept_full_of_payments_for_one_shard_that_serves` was refused as one of too many. With twelve copies of the test on one busy core, nine failed. Alone, it passed three times of three.

## Cause

The test was wrong. A door counts a shard as silent once it has served none of a connection's waiting calls for 5 s, and then refuses the surplus, as [documented](../docs/limits.md).
The test runs the door, the shard and 3,000 callers on one thread, and so demanded that this thread get through the first thousand in 5 s.

## Fix

The test allows that one refusal once 5 s have passed, and no other. Its load is the same. On a quiet machine it ends sooner than that, and demands what it did.
On a slow one it also happened to check that a call which is served ends a silence. A test that needs no speed now does so.

## Cost

None.

## Tests

- `one_connection_can_be_kept_full_of_payments_for_one_shard_that_serves`
- `a_shard_is_silent_only_until_it_serves_a_call`
