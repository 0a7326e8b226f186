# PR16. A move to full disks is not refused if the source does not hear the warning

**This bug is open.**

## How it showed

This is what is left of [PR10](bug-pr10-a-move-just-after-a-link-is-lost.md). In the simulator, a shard's leader lost its links to four members of another, their leader among them. Its shard was left with less than half of its reserve,
and a second later a bucket was ordered there. The bucket left. It cannot be used until the destination has room ([VA30](bug-va30-a-disk-that-has-just-filled.md)). Nothing is lost.

## Cause

The source takes silence for room. Its leader believes a warning that comes through two followers, and through one only when it has noticed that its own link is lost, which takes up to 10 s.

## What was tried

Nothing was built. If one follower were believed, a single liar could stop every move from its shard, and a destination that reaches nobody would still go unheard.
If the source waited for the destination's word, no bucket could be sent to a shard that is down. That works today.

## Cost

None.

## Tests

`no_bucket_leaves_for_full_disks_just_after_their_leader_has_lost_four_links_to_the_source` is expected to fail.

## Review

An independent review of PR10 wrote the test.
