# PR11. A bucket is frozen at a short shard though only its leader has less than half of its reserve

## How it showed

**Found by** a review of [VA30](va30-a-disk-that-has-just-filled.md).

A review of [VA30](va30-a-disk-that-has-just-filled.md) found it by reading, and the simulator bears it out. While a bucket was on its way, four members of its destination became short of disk, and their leader fell below half of its reserve.
Half a minute later the bucket had not arrived, though the four could have taken it. Nothing is lost.

## Cause

A leader takes a bucket only while it has half of its own reserve. It passed the lead only to a follower that is not short at all (`FullDiskTimer`).

## Fix

While three members have half of their reserve and none has ample room, a leader that has less passes the lead to one of them (`Committee::alone_lacks_reserve`).
The delay before a transfer starts again when a member falls below the line, so five that fall together hold no election.

## Cost

One transfer of the lead. No format changes.

## Tests

`a_bucket_is_not_frozen_at_a_short_shard_whose_leader_alone_has_lost_most_of_its_reserve`, which was an expected failure, and `the_lead_passes_between_short_members_only_once_and_only_if_that_lets_a_bucket_in`.

## Review

An independent review wrote the first test. A second saw both fail without the fix. That fix at first also kept the lead from any member below the line, which caused
[PR17](pr17-a-lead-that-stuck-or-went-to-and-fro.md). The review mended that, and found the older [PR18](pr18-the-only-member-with-room-is-cut-off.md).
