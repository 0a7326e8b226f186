# LI70. A bucket is frozen at a short shard whose only member with room is cut off

**This bug is open.**

## How it showed

While a bucket was on its way, its destination's leader fell below half of its reserve, and three followers became short. The fourth had room, and was cut off from the main shard.
In two of two runs, after 40 s the lead had not moved, and a read of the bucket was refused as moving. The move finished once the links were mended. With all four followers short and those links whole, the lead moved and the bucket arrived. Nothing is lost.

The fix of [PR18](bug-pr18-the-only-member-with-room-is-cut-off.md) caused this. Before it, in one run, the member that was cut off was given the lead and the bucket could be read.
That fix stays, since under such a leader none of the shard's payments became final.

**Found by** an independent tester, on real processes. Another had suspected it from reading.

## Cause

The transfer of [PR11](bug-pr11-only-the-leader-is-below-the-line.md) is made only if no follower has room. One has, and the fix of [PR18](bug-pr18-the-only-member-with-room-is-cut-off.md) keeps the lead from it. So neither transfer is made.

## What was tried

Nothing was built. `Committee::successors` names no short follower while another has room, so PR11's transfer would have to name its successor, once the one with room has gone unanswered.

## Cost

None.

## Tests

`a_bucket_is_not_frozen_at_a_short_shard_whose_only_member_with_room_is_cut_off` is expected to fail.

## Review

The tester wrote the test.
