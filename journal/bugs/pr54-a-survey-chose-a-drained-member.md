# PR54. A leader that had lost links passed the lead to a drained member

**Fixed** by [one policy](../decisions/061-one-policy.md). Among members that serve equally well, a willing one outranks a drained one, whatever the reason for the transfer. The tests that were expected to fail now pass. The rest of this file is from before that.

## How it showed

Two followers of a shard were drained, and its leader was cut off from the main shard. No disk was short. A drained follower was given the lead in two of four tries, and passed it on.
Before the fix of [PR18](pr18-the-only-member-with-room-is-cut-off.md) it was in three of four, and once the lead went back to the member that was cut off. Nothing is lost.

**Found by** an independent tester, on real processes. Another had suspected it from reading.

## Cause

A survey chooses the follower that misses the fewest nodes. [PR47](pr47-a-drained-member-was-given-the-lead.md) made it look at drains only among followers that are short of disk.

## What was tried

Of the followers that would do, a survey preferred one that is willing, in each of its cases.
That fix was taken out, because it made [PR58](pr58-the-only-willing-follower-is-cut-off.md) likelier, and a frozen bucket is worse than a drained leader.

## Cost

None.

## Tests

`a_leader_that_is_cut_off_passes_over_drained_followers_that_have_room` is expected to fail.

## Review

With the fix, real processes gave a drained member the lead in none of four tries. The fix is the tester's own.
Another independent tester saw the same, saw the test fail without the fix, and found PR58.
