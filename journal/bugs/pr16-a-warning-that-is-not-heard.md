# PR16. A move to full disks is not refused if the source does not hear the warning

**Part of this bug is open below level 4.**

## How it showed

This is what is left of [PR10](pr10-a-move-just-after-a-link-is-lost.md). In the simulator, a shard's leader lost its links to four members of another, their leader among them. Its shard was left with less than half of its reserve,
and a second later a bucket was ordered there. The bucket left. It cannot be used until the destination has room ([VA30](va30-a-disk-that-has-just-filled.md)). Nothing is lost.

**Found by** an independent review of PR10, in the simulator.

## Cause

The source takes silence for room. Its leader believed a warning that came through two followers, and through one only when it had noticed that its own link was lost, which takes up to 10 s.

## Fix

A warning that comes through one follower is now neither believed nor ignored. The source's leader answers an order with `Moving`, which has it sent again, and nudges the destination.
If the link is whole, a pull comes and denies the warning, and a single follower is then not heeded for 5 s. If it is lost, the order waits until the loss is noticed, and is then refused.

## What is left

If the destination's leader reaches none of the source's five members, the bucket still leaves. To the source that is a shard that is down. If it waited for the destination's word, no bucket could be sent to such a shard,
which works today.

So at level 4 (K78), a leader that is short of disk also has its followers warn the source, with a new message. Any one of them is believed, as its pull would be. That takes 24 more small messages for each warning. Below level 4 the bucket still leaves.

## Cost

A follower that lies can put off each move until the destination's next pull, and can stop moves to a shard that is down for as long as it lies. A shortage that begins within 5 s of such a denial is missed as before. No format changes.

## Tests

- `no_bucket_leaves_for_full_disks_just_after_their_leader_has_lost_four_links_to_the_source`, which was an expected failure.
- `only_a_colleague_can_speak_for_a_leader_and_only_for_one_that_cannot_be_heard` is unchanged: a bucket still leaves while one colleague lies.
- `no_bucket_leaves_for_full_disks_just_after_their_leader_has_lost_every_link_to_the_source` is expected to fail.
- `at_level_4_followers_warn_of_full_disks_for_a_leader_that_cannot_reach_the_source` is the same story at level 4.

## Review

An independent review of PR10 wrote the first test. An independent tester cut four such links between real processes. The bucket left before the fix, and with it stayed in use, and moved once there was room.
A move also finished after a destination had warned one follower, gone down, and come back with room. A liar was not run there.
