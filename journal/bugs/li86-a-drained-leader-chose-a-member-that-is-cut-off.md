# LI86. A drained leader hands the lead back to a member that is cut off

**Fixed** by [one policy](../decisions/061-one-policy.md). Links and room outrank a drain, for the leader and for its heirs alike. The tests that were expected to fail now pass. The rest of this file is from before that.

## How it showed

**Found by** an independent tester. It was then reproduced in the simulator.

A shard's leader lost its links to the main shard, and passed the lead on. Its successor was drained 90 s later, and handed the lead straight back, though three willing followers had those links.
Nothing became final for about 5 s, until the lead moved on. With three members cut off, the lead moved seven times, and took about 25 s to reach the one willing member that had links. Nothing is lost.

It can repeat without end. Two members were short of disk, the leader was cut off from one follower with room, and the other was drained. The lead moved 40 times in a minute, in a shard and in the main shard.
The shard refused most first attempts at a payment, but each became final in seconds.

## Cause

A drained leader chooses among its followers by rank, speed and room, and does not ask what they hear. One that gave up the lead for its links ranks lower for a minute, so a drain after 15 s passed it over.
And a leader that cannot commit makes way for a follower that hears more seats, though that one is drained.
[PR56](pr56-a-drained-member-alone-has-room-and-links.md) has the same cause, beside full disks.

## What was tried

Nothing was built. A drained leader would have to ask its followers as a short one does. A like change, for [PR54](pr54-a-survey-chose-a-drained-member.md), made another bug worse and was taken out.
Mend the links, or undo the drain.

## Cost

None.

## Tests

Both are expected to fail:

- `a_drained_leader_passes_over_members_that_are_cut_off_from_the_main_shard`
- `the_lead_settles_though_the_only_member_that_reaches_two_others_with_room_is_drained`
