# VA30. A bucket that is sent to a shard whose disks have just filled is frozen

**This bug is open,** for disks that are left with less than half of their reserve while the bucket is on its way.

## How it showed

**Found by** an independent review of [VA18](va18-move-to-a-full-disk.md).

This is what is left of [VA18](va18-move-to-a-full-disk.md). The destination had been short of disk for a second when the order came. The bucket
left its source, and half a minute later its accounts could still not be read, though both shards were up.

## Cause

The source heard of a shortage with the next pull, which was up to 10 s later on a quiet channel. A shard that was short of disk took no bucket, and a move cannot be called back.

## Fix

A leader that becomes short of disk pulls from every source at once, which mends the case above. No warning can help a bucket that has left already, so that is now taken out of the reserve.

- Each member tells its colleagues whether it has ample room, is short, or has less than half of its reserve.
- A source goes on offering its hand-overs to a destination that says that it is short. The destination takes receipts from such a source alone, until the bucket is adopted.
  It fetches accounts only for a hand-over that it has seen anchored.
- It does so only while the leader and two others have half of their reserve, and only once its own blocks are archived, since those have the first claim.

So no size has to be guessed. A bucket that does not fit stops at the line, give or take what is written between two looks at the disk.

## What was tried

What is left is a destination with less than half of its reserve. The line could be lower, but no design can do without one. A shard that cannot write cannot adopt. Nor can the source
take the bucket back, unless the destination first records that it will never adopt it, which is a write too.

Having the destination accept before the source lets go was not built. Its disks could fill just after it had accepted.

## Cost

A short shard may use up half of its reserve, and most of the rest for the checkpoint that follows ([VA46](va46-a-checkpoint-took-the-rest-of-the-reserve.md)). A follower that has less than the others goes further into its own. Up to `limits.window_receipts` receipts that are behind the bucket may be credited with it.
A lying member of another shard can have a short shard take true receipts down to the same line, by offering buckets. Like all others there, the bucket's accounts can be read, but can neither pay nor be paid until there is room.

Below the line nothing is lost. The bucket, and the payments behind it in its channel, arrive once the destination has room.

## Tests

`a_bucket_is_not_frozen_at_a_shard_whose_disks_have_just_filled`, `a_bucket_is_not_frozen_at_a_shard_whose_disks_fill_while_it_is_on_its_way`,
`a_shard_that_is_short_of_disk_takes_a_bucket_and_what_is_ahead_of_it_and_then_nothing` and `a_bucket_that_does_not_fit_half_of_the_reserve_takes_no_member_down`.

`a_bucket_is_not_frozen_at_a_shard_that_loses_most_of_its_reserve_while_it_is_on_its_way` is expected to fail.

## Review

An independent review saw the first test fail without the new pull. By reading, that pull keeps no dead source from being given up on, since a shortage comes and goes more slowly than a pull times out.
That review came before a bucket was taken out of the reserve.

A second independent review saw two of the tests fail with the reserve denied. Under a minute of false offers, every member stopped just below half of its reserve, and none exited
(`false_offers_take_no_member_of_a_short_shard_down`). Buckets of many sizes showed [VA46](va46-a-checkpoint-took-the-rest-of-the-reserve.md). No real disk was filled.
By reading, the bucket is also frozen if only the leader is below the line and its colleagues are all short, since it passes the lead only to one with ample room. That was [PR11](pr11-only-the-leader-is-below-the-line.md).
