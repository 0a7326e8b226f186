# LI70. A bucket is frozen at a short shard whose only member with room is cut off

**Fixed** by [one policy](../decisions/061-one-policy.md). A member that could adopt the bucket outranks one that could not, though it is drained. The tests that were expected to fail now pass. The rest of this file is from before that.

## How it showed

While a bucket was on its way, its destination's leader fell below half of its reserve, and three followers became short. The fourth had room, and was cut off from the main shard.
In two of two runs, after 40 s the lead had not moved, and a read of the bucket was refused as moving. The move finished once the links were mended. With all four followers short and those links whole, the lead moved and the bucket arrived. Nothing is lost.

The fix of [PR18](pr18-the-only-member-with-room-is-cut-off.md) caused this. Before it, in one run, the member that was cut off was given the lead and the bucket could be read.
That fix stays, since under such a leader none of the shard's payments became final.

**Found by** an independent tester, on real processes. Another had suspected it from reading.

## Cause

The transfer of [PR11](pr11-only-the-leader-is-below-the-line.md) is made only if no follower has room. One has, and the fix of [PR18](pr18-the-only-member-with-room-is-cut-off.md) keeps the lead from it. So neither transfer is made.

## Fix

A leader that could make PR11's transfer has its short followers ping the main members too, if they have half of their reserve and are not drained. A follower with room that is answered still comes first.
Otherwise the lead goes to a short one that is answered, after the pause of [PR17](pr17-a-lead-that-stuck-or-went-to-and-fro.md).

Nothing undoes that transfer while disks, links and drains stay as they are. The successor has half of its reserve, so it passes the lead for disk only to a member with room that is answered.
It hears the main shard, so no survey takes the lead to one that does not. Priority and speed can still take it there. That now happens also where the old leader had the same priority as the member with room, and would have kept the lead. The lead goes to the member with room once its links are back.

## What is left

If each member with half of its reserve is cut off or drained, the lead stays and the bucket waits. From reading: a drained successor would pass the lead on to the member that is cut off,
as in [PR56](pr56-a-drained-member-alone-has-room-and-links.md), and it would go round. PR18's fix stays here too, since one bucket waits where all of the shard's payments did.

## Cost

The transfer waits a second for the member with room. A leader that lacks half of its reserve has up to three more followers ping, and waits that second too if one of those is cut off. No format changes.

## Tests

In `sim/scenarios/moves/shortages.rs`. The first two fail without the fix.

- `a_bucket_is_not_frozen_at_a_short_shard_whose_only_member_with_room_is_cut_off` was the expected failure. It now also asks that the lead moves once in 160 s, and goes to the member with room when the links are mended.
- `a_leader_that_holds_up_a_bucket_passes_over_short_followers_that_are_drained_or_cut_off`
- `a_leader_that_holds_up_a_bucket_keeps_the_lead_if_no_follower_would` guards against a fix that moves the lead to and fro.
- `a_bucket_is_not_frozen_while_each_member_that_could_take_it_is_drained_or_cut_off` is expected to fail.

## Review

The tester wrote the first test. On real processes with the fix, in three of three runs of the tester's case, the lead moved once and the bucket could be read. It moved once more when the links were mended.

Another independent tester saw the first two tests fail without the fix, and ran that case twice more on real processes. The bucket also arrived when the successor was stopped, when the first short follower was cut off from the other followers, and when a drain was undone.
With priority for the old leader and the member with room, the lead moved twice and rested on the member that was cut off; the bucket arrived, and anchored reads were answered. That tester found [LI71](li71-a-short-successor-that-is-cut-off-from-the-source.md).
