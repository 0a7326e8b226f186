# PR18. A shard's lead stays with the only member that has room, though that is cut off

## How it showed

In the simulator, beside [PR17](pr17-a-lead-that-stuck-or-went-to-and-fro.md). Four members of a shard were short of disk, and the fifth could reach neither the main shard nor the other shard.
The fifth was given the lead and kept it. A payment that had been acknowledged before had not arrived a minute later. Nothing is lost.

**Found by** an independent review of PR11, in the simulator.

## Cause

A leader that has room passes the lead to no member that is short, not even for better links, since that one would pass it straight back (`Committee::successors`).

## Fix

Only one kind of lost link stops finality: a leader must hear some main member, for its anchors. Followers serve receipts and prove blocks in its place. So that now counts before all else, in both directions:

- A leader whose survey finds that it hears no main member passes the lead to a follower that hears one, to a short one if need be. A leader that hears one never passes it, for links, to a follower that hears none.
- A short leader has its followers with room ping the main members, and passes the lead only to one that is answered (`Lifeline`). If it gets no answer itself for a second, it passes the lead as before.

The two rules go by the same fact, so neither undoes the other, and no pause is needed. The lead goes back to a member with room once that is answered again.
The main shard is left as it was, since a short main leader anchors nothing.

## Cost

A transfer for disk begins one round of pings later, or a second later while the main shard is down. While a short leader keeps the lead in this way its shard takes no orders, even if three members have room,
and it and each member with room ping five nodes twice a second. A priority still brings the lead to the member that is cut off, for a few seconds and ever more rarely. No format changes.

## Tests

In `sim/scenarios/moves/shortages.rs`. The first three fail without the fix, and the first was an expected failure.

- `the_lead_does_not_stay_with_the_only_member_that_has_room_if_that_is_cut_off`
- `a_leader_with_room_that_is_cut_off_makes_way_for_a_short_one_until_its_links_are_back`, in which the lead moves once in two minutes.
- `a_preferred_leader_that_is_cut_off_and_alone_has_room_does_not_keep_taking_the_lead`
- `a_short_leader_makes_way_for_one_with_room_while_the_main_shard_is_down`, which passed before too.

The first form of the fix began to ping as soon as the leader was short, before a transfer was due. With that, `a_bucket_that_does_not_fit_half_of_the_reserve_takes_no_member_down` failed: a member had 122,420 bytes left, where
the test asks for 512 KiB. That test depends on the dice. Without the fix, its story left a member 340,455 bytes in one of ten runs whose latency differed by microseconds.
An independent tester traced it to the last seat's first checkpoint, which falls due during the story. In 23 of 24 such runs that took 42,605 bytes. In the other it took about 690,000, and left 120,053, with or without the fix.
That is more than the eighth which [VA46](va46-a-checkpoint-took-the-rest-of-the-reserve.md) keeps, and no member stopped. With no checkpoint due, all 24 passed. So the test asks for more than the code ensures. It is unchanged.

## Review

An independent review of PR11 wrote the first test. An independent tester ran real processes on small disks. Before the fix nothing became final for a minute, and with it the lead moved once, also when links were cut one way.
With the main shard paused or killed, a short leader made way once. With two preferred members cut off, the lead moved seven times in 100 s. The fix gave the lead to drained members, which is [PR47](pr47-a-drained-member-was-given-the-lead.md).
