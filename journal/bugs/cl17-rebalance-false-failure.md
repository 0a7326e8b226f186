# CL17. `kedge rebalance` reported a false failure

## How it showed

**Found by** an independent review of 38db579.

Somebody moved a bucket after its last survey. Two minutes later it exited 1 with `some shard has yet to hear of the moves`, though all had heard.

## Cause

It waited for every shard to have one particular map, which would never come again.

## Fix

It reads the map again each time that it looks.

## Cost

None.

## Tests

`a_rebalance_ends_though_another_bucket_moves_after_its_last_survey`

## Review

An independent review read the fix, and found nothing.
