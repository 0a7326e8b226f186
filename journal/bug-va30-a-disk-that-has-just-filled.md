# VA30. A bucket that is sent to a shard whose disks have just filled is frozen

**This bug is open,** for disks that fill while the bucket is on its way.

## How it showed

This is what is left of [VA18](bug-va18-move-to-a-full-disk.md). The destination had been short of disk for a second when the order came. The bucket
left its source, and half a minute later its accounts could still not be read, though both shards were up.

## Cause

The source heard of a shortage with the next pull, which was up to 10 s later on a quiet channel. A shard that is short of disk takes no bucket, and a move cannot be called back.

## What was tried

A leader that becomes short of disk now pulls from every source at once, which mends the case above. The gap is the time until it next looks at its disk,
`disk.upkeep_ms`, and the time that the bucket travels. The source's leader still hears nothing while it cannot be reached, and the pulls go to a follower.

No warning can close that gap. Taking the bucket out of the reserve could, and was not built. The reserve is for finishing what is acknowledged, and a short shard takes no credits
out of it either. It would have to take every receipt that is ahead of the bucket, and then up to 33 million accounts, whose number it learns only as they come.
A leader knows of each follower only whether it is short, and a member whose log cannot be written exits. So a wrong guess would take down the whole shard, to let one bucket be read.
The bucket's accounts could still neither pay nor be paid, like all others there.

## Cost

Nothing is lost. The bucket, and the payments behind it in its channel, arrive once the destination has room.

## Tests

`a_bucket_is_not_frozen_at_a_shard_whose_disks_have_just_filled` passes. `a_bucket_is_not_frozen_at_a_shard_whose_disks_fill_while_it_is_on_its_way` is expected to fail.

## Review

An independent review saw the first test fail without the new pull. By reading, that pull keeps no dead source from being given up on, since a shortage comes and goes more slowly than a pull times out.
Taking a bucket out of the reserve is not shown to be impossible. It was judged too dangerous, and not tried.
