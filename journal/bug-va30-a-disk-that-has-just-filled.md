# VA30. A bucket that is sent to a shard whose disks have just filled is frozen

**This bug is open.**

## How it showed

This is what is left of [VA18](bug-va18-move-to-a-full-disk.md). The destination had been short of disk for a second when the order came. The bucket
left its source, and half a minute later its accounts could still not be read, though both shards were up.

## Cause

The source hears of a shortage with the next pull, which is up to 10 s later on a quiet channel. It hears nothing while the pulls go to a follower. A
shard that is short of disk takes no bucket, and a move cannot be called back.

## What was tried

The source refuses a move once it has heard. Telling it sooner would narrow the gap and never close it, since the disks can fill after the bucket has
left. A cure needs the destination to set room aside before the hand-over, and that was not built.

## Cost

Nothing is lost. The bucket, and the payments behind it in its channel, arrive once the destination has room.

## Tests

`a_bucket_is_not_frozen_at_a_shard_whose_disks_have_just_filled` is expected to fail.
