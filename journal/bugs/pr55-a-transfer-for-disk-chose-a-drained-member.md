# PR55. A transfer for disk chose a drained member when it had no favourite

**Fixed** by [one policy](../decisions/061-one-policy.md). Among members that serve equally well, a willing one outranks a drained one, whatever the reason for the transfer. The tests that were expected to fail now pass. The rest of this file is from before that.

## How it showed

All five members of a shard were short of disk, and two followers were drained. The leader fell below half of its reserve. A drained follower was given the lead in two of three tries, and kept it. It was the same before the fix of [PR18](pr18-the-only-member-with-room-is-cut-off.md).

Then a leader became short while the follower of highest priority was cut off from the main shard. Two of the other three were drained, and one of those was given the lead in three of three tries, in spite of [PR47](pr47-a-drained-member-was-given-the-lead.md)'s fix. PR18's fix caused this case: before it, the lead went to the one that was cut off. Nothing is lost.

**Found by** an independent tester, on real processes.

## Cause

Only `Succession::favourites` looks at drains. It names followers that have room and the highest rank, so it names none for the transfer of [PR11](pr11-only-the-leader-is-below-the-line.md), and in the second case only one that was not answered.
The lead then goes to any follower.

## What was tried

With no favourite left, the leader preferred a willing follower. If all were short, it chose among those that had half of their reserve.
That fix was taken out, because it made [PR58](pr58-the-only-willing-follower-is-cut-off.md) likelier, and a frozen bucket is worse than a drained leader.

## Cost

None.

## Tests

Both are expected to fail.

- `a_leader_that_lacks_half_of_its_reserve_passes_over_short_followers_that_are_drained`
- `a_short_leader_passes_over_drained_followers_though_the_preferred_one_is_cut_off`

## Review

With the fix, real processes gave a drained member the lead in none of three tries of each case. The fix is the tester's own.
Another independent tester saw the same, saw both tests fail without the fix, and found PR58.
