# PR14. An order that had waited for a block sent its bucket to disks known to be full

## How it showed

**Found by** whom is not recorded.

By reading, and then in the simulator. A move must come first in its block, so its order waited for the open one to be sealed. Meanwhile the destination fell below half of its reserve, and said so.
The bucket left all the same, and could not be used until there was room ([VA30](va30-a-disk-that-has-just-filled.md)). Nothing was lost.

## Cause

The destination's disks were looked at only when the order came. The wait is usually under half a second, but lasts for as long as the shard can seal nothing.

## Fix

They are looked at again when the order is proposed (`Departures::begin_block`).

## Cost

None. No format changes.

## Tests

`no_bucket_leaves_for_disks_that_filled_while_its_order_waited_for_a_block`, in `sim/scenarios/moves/frozen.rs`.

## Review

An independent review saw the test fail without the fix. By reading, no order reaches the log by another way.
