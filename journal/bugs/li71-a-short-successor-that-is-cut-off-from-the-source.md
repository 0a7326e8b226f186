# LI71. A bucket is frozen under a short successor that is cut off from its source

**Fixed** by [one policy](../decisions/061-one-policy.md). Among members with equal room, one that hears the source outranks one that does not. The tests that were expected to fail now pass. The rest of this file is from before that.

## How it showed

This is the case of [LI70](li70-a-member-with-room-that-is-cut-off-holds-up-a-bucket.md) with one more fault: one of the three short followers hears the main shard, and no member of the bucket's source.
In two of three runs it was given the lead and kept it, though two others could have taken the bucket. After 48 s a read of the bucket was refused as moving. In the third, the lead went to another and the bucket arrived.
The move finished once the links were mended. Nothing is lost. It breaks D21.

With all four followers short and whole links to the main shard, the bucket arrived (one run). The fix of LI70 did not cause this: before it, the lead stayed and the bucket waited too (one run).

**Found by** an independent tester, on real processes.

## Cause

From reading: the transfer of LI70 asks only who hears the main shard, and takes the first such seat. The successor's survey would pass the lead on, but a leader that hears the main shard
chooses only among `Committee::successors`. Those are the followers with room while there are any, and the only one is cut off.

## Fix

None has been tried. The survey could fall back on short followers that hear the main shard, as it does for a leader that does not.

## Tests

`a_bucket_is_not_frozen_by_a_short_successor_that_is_cut_off_from_its_source`, in `sim/scenarios/moves/shortages.rs`, is expected to fail.
