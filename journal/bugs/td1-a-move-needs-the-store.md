# TD1. After a move, new refunds and reads needed the object store

## How it showed

**Found by** an independent test of the core.

With the store down, refunds and reads of payments that were seconds old got 503.

## Cause

The new home searched all of its history, also the part from before the bucket came.

## Fix

If the adoption is on the disk, a deep lookup begins there, and an order that is not found is sent on to the other homes.

## Cost

One more read of the index for each, on a shard that has evicted blocks.

## Tests

`a_deep_lookup_needs_no_stored_block_from_before_its_bucket_came`
