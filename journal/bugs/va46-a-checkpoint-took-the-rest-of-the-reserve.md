# VA46. A bucket and its checkpoint could take the whole reserve of all five members

## How it showed

**Found by** an independent review of [VA30](va30-a-disk-that-has-just-filled.md).

An independent review of [VA30](va30-a-disk-that-has-just-filled.md) sent buckets of many sizes to a shard that was short of disk, with a reserve of 2 MiB. One of 18,485 accounts left three members 185 bytes,
and an election took one of them down to 85. No run showed a member exit, but one does as soon as its log cannot be written.

## Cause

The bucket may take half of the reserve in the log. That makes a checkpoint due, which holds the bucket again, and was begun if it fitted to the byte ([LI23](li23-a-draft-that-filled-the-disk.md)).
It frees nothing while the checkpoint before it is kept. All five write the same, so all would have run out together.

## Fix

A member that is short of disk begins a checkpoint only if an eighth of its size would be left over.

## Cost

A checkpoint that fits with less to spare is put off until there is more room. The margin is small if the checkpoint is, so that a member near its end can still cut its log.
So a short shard can still go well below half of its reserve: where the checkpoint takes all that it may of that half, a ninth of the half is left.

## Tests

`a_bucket_that_only_just_fits_the_reserve_leaves_some_of_it_for_the_log`.

## Review

The fix is the reviewer's own. A second independent review saw the test fail without it, with 83 bytes left, and found no fault by reading.
As before, only a member that is short of disk measures a checkpoint first. No real disk was filled.
