# PR11. A bucket is frozen at a short shard though only its leader has less than half of its reserve

**This bug is open.**

## How it showed

A review of [VA30](bug-va30-a-disk-that-has-just-filled.md) found it by reading, and the simulator bears it out. While a bucket was on its way, four members of its destination became short of disk, and their leader fell below half of its reserve.
Half a minute later the bucket had not arrived, though the four could have taken it. Nothing is lost.

## Cause

A leader takes a bucket only while it has half of its own reserve. It passes the lead only to a follower that is not short at all (`FullDiskTimer`).

## What was tried

Nothing was built. The lead could also go from a member below the line to one above it. Disks tend to fill together, so that needs a delay of its own, or it would add an election just as all five near their end.

## Cost

None.

## Tests

`a_bucket_is_not_frozen_at_a_short_shard_whose_leader_alone_has_lost_most_of_its_reserve` is expected to fail.

## Review

An independent review wrote the test.
