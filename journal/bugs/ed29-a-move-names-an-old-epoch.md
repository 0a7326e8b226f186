# ED29. `kedge move` blamed another order when there was none

## How it showed

**Found by** an independent tester, on real processes.

Shard 2 was down while a bucket went from shard 0 to shard 1 and back. As soon as it was started, `kedge move` to it failed with "another order has moved the bucket",
8 times in 12. Nothing moved, and nothing was lost.

## Cause

The order took the bucket's epoch from the destination's map, which was behind. The source took an order for that epoch as one that was carried out already.

## Fix

The command also reads the map of the bucket's home before it signs.

## Cost

One more read for each move.

## Tests

- `a_bucket_that_left_and_came_back_moves_to_a_shard_that_has_heard_of_neither`. Without the fix it fails only if it wins a race, so it tries three times.

## Review

An independent tester reran the case on real processes, and none of 8 moves failed. In 45 further calls under load, with the home or the destination killed and restarted before every fifth,
each gave the true shards and epoch, and the balances were exact. The test failed on the program from before the fix.
