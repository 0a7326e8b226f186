# PR15. A shard that had just restarted sent a bucket to disks that had long been full

## How it showed

**Found by** whom is not recorded. An independent review of [PR13](pr13-a-new-leader-knew-of-no-shortage.md) wrote its test.

This was left of [PR13](pr13-a-new-leader-knew-of-no-shortage.md). In the simulator all five members of a shard lost power and came back, and were at once ordered to move a bucket to a shard with less than half of its reserve.
The bucket left, where the move should have been refused ([VA30](va30-a-disk-that-has-just-filled.md)). Nothing was lost.

## Cause

Warnings are kept in memory, and come every 2 s. The new leader had heard none yet, and took silence for room.

## Fix

In the first 3 s after its start, a member that has had no pull from the destination answers an order with `Moving`, which has it sent again.

## Cost

A move can begin up to 3 s later after such a restart. No format changes. A shard that hears nothing for longer still takes silence for room ([PR16](pr16-a-warning-that-is-not-heard.md)).

## Tests

`no_bucket_leaves_for_full_disks_just_after_its_whole_shard_has_restarted`, in `sim/scenarios/moves/shortages.rs`.

## Review

An independent review of PR13 wrote the test and the fix. A second one saw the test fail without the fix, and found no fault. Clients retry `Moving`,
and the 3 s run from the source's start, so a newly admitted shard adds no wait. The tests of moves and of growth with real processes pass.
