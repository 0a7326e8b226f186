# PR47. The fix of PR18 gave a shard's lead to drained members

## How it showed

With two of four followers drained, a leader's disk was filled. A drained follower was given the lead in four of eight tries, and passed it on. Before [PR18](pr18-the-only-member-with-room-is-cut-off.md)'s fix it was in none of eight.

Then three members with room were cut off from the main shard, and of the two short ones, one was drained. The lead went to that one and straight back, in 22 transfers within a minute. Nothing is lost, and payments became final meanwhile.

**Found by** an independent tester, on real processes, before PR18's fix was in any release.

## Cause

A short leader transferred as soon as a main member had answered any follower, so its choice by rank was among the first alone. And the survey's choice among short followers did not look at rank.

## Fix

A short leader waits until every follower with room has been answered, or for a second. A leader that is cut off prefers a short follower that is willing.

## Cost

A transfer for disk begins a second later if a follower with room hears no main member. No format changes.

If every member that hears the main shard is drained, nothing becomes final, as before ([PR48](pr48-only-drained-members-reach-the-main-shard.md)).

## Tests

Both are in `sim/scenarios/moves/shortages.rs`, and fail without the fix.

- `a_short_leader_passes_over_drained_followers_whoever_hears_the_main_shard_first`
- `a_leader_that_is_cut_off_passes_over_a_short_follower_that_is_drained`

## Review

With the fix, real processes gave a drained member the lead in none of eight tries, and the second case moved the lead once. The fix is the tester's own.
A second independent tester saw both tests fail without it, and found three more ways to a drained member: [PR54](pr54-a-survey-chose-a-drained-member.md), [PR55](pr55-a-transfer-for-disk-chose-a-drained-member.md) and [PR56](pr56-a-drained-member-alone-has-room-and-links.md).
