# VA18, VA23 and TO3. A bucket was sent to a shard that was short of disk, and frozen

## How it showed

**Found by** an independent review of 38db579 (VA18 and TO3). Who found VA23 is not recorded.

The destination had been short of disk for 15 s when the order came. The bucket left its source, and its accounts could do nothing until
somebody made room (VA18).

## Cause

The source did not know how the destination stood.

## Fix

Each pull says whether its shard is short of disk, and the source refuses a move to one that has said so in the last five seconds.

Two earlier forms were wrong. One took any pull for no receipts as that word, but a knock is such a pull too, so moves to healthy shards
were refused (TO3). The other kept the word until the next pull, which never comes to the leader if the two leaders miss each other (VA23).

## Cost

A pull is one byte longer. The source hears of a shortage up to 10 s late on a quiet channel, and not at all while the pulls go to a
follower. A bucket that leaves meanwhile, or before the disk fills, waited for room until [VA30](va30-a-disk-that-has-just-filled.md).

## Tests

`a_bucket_is_not_frozen_at_a_shard_that_was_short_of_disk_before_the_move`, `a_bucket_moves_to_a_shard_that_pulls_from_a_follower` and
`a_shortage_of_disk_that_is_no_longer_reported_stops_no_move`.

## Review

An independent review ran a move to a shard whose disks had just filled. That is open as [VA30](va30-a-disk-that-has-just-filled.md).
