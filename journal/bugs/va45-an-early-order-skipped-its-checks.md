# VA45. An order that came too early skipped the checks of a move

## How it showed

**Found by** an independent review.

An independent review found it by reading, and then in the simulator. A bucket left for a shard that had long been known to be short of disk, where it was frozen.
By reading, a large bucket could leave in the same way without being copied ahead.

## Cause

A leader checks the destination's disks, and copies a large bucket, when the order comes. An order that could not be carried out yet had no buckets to check, but still waited for the next block.
If it had become due by then, it went ahead. That took a bucket that arrived in that moment, until [PR6](pr6-a-receipt-that-chases-its-bucket.md) added any whose adoption became final.

## Fix

Such an order is refused at once, and the commands repeat it as before.

## Cost

None is known. The refusal comes sooner.

## Tests

`an_order_that_came_too_early_sends_no_bucket_to_a_shard_that_is_short_of_disk`.

## Review

The fix is the reviewer's own. A second independent review saw the test fail without it. By reading, the buckets of an order that waits can now only become fewer, so none goes unchecked.
The destination can still become short of disk in that wait, which is [VA30](va30-a-disk-that-has-just-filled.md).
