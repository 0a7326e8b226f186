# PR13. A new leader sent a bucket to disks that had long been full

## How it showed

**Found by** whom is not recorded.

In the simulator, a shard had had less than half of its reserve for five seconds. Another shard's leader lost power, and its successor was at once ordered to move a bucket there.
The bucket left, where the move should have been refused, and could not be used until the destination had room ([VA30](va30-a-disk-that-has-just-filled.md)). Nothing was lost.

## Cause

Only a leader kept what other shards said of their disks. A new one took silence for room, and the destination needs up to a second to find it.

## Fix

Followers now hear of a shortage too ([PR10](pr10-a-move-just-after-a-link-is-lost.md)), and note when. A new leader starts from what it heard as a follower.

## Cost

A new leader can refuse a move for up to 5 s after the destination has room again, unless it hears from there sooner.

## Tests

`no_bucket_leaves_for_full_disks_just_after_its_shard_has_changed_its_leader`, in `sim/scenarios/moves/frozen.rs`.

## Review

An independent review saw the test fail without the fix. A member that led within 2 s of its own start had still heard nothing, which was [PR15](pr15-a-move-just-after-a-restart.md).
