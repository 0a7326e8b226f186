# PR48. A shard makes nothing final while only its drained members reach the main shard

**Fixed** by [one policy](../decisions/061-one-policy.md). Members ping the verifiers. A drained one proves, and leads, if no willing one reaches them. The tests that were expected to fail now pass. The rest of this file is from before that.

## How it showed

Two followers of a shard were drained, and its other three members were cut off from the main shard. An acknowledged payment was not final a minute later, and the lead had not moved. It became final once the links were mended.
Nothing is lost. It is the same with and without a shortage of disk, and before and after the fix of [PR18](pr18-the-only-member-with-room-is-cut-off.md). With only one of the two drained, payments became final.

**Found by** an independent tester, on real processes.

## Cause

Not traced. By reading, a drained member is given no proofs, and the other provers reach no verifier. So no block waits for an anchor, and the leader never doubts its links to the main shard.

## What was tried

Nothing was built. Undoing the drain ends the wait.

## Cost

None.

## Tests

- `payments_go_on_while_only_drained_members_reach_the_main_shard` is expected to fail.
- `payments_go_on_once_a_member_that_reaches_the_main_shard_is_no_longer_drained`

## Review

The tester wrote the tests.
