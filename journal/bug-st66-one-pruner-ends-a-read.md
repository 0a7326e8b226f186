# ST66. One member that has pruned ends a read that the others could answer

**Open.**

## How it showed

**Found by** an independent tester, on real processes, and repeated by another.

Two of five healthy members had a retention, and three kept everything. `kedge follow --from 0`, `kedge statement`, `kedge payment` and a second run of `kedge pay --file`
were each refused in 4 to 14 of 20 tries, as no longer kept. The other tries succeeded. With no retention, none of 80 was refused.

Nothing is lost or paid twice. But a reader that goes on from the cursor in the refusal passes over blocks that it could have had.

## Cause

`Access::persist` ends at the first refusal that has no `retry_after`, and `Pruned` and `NotKept` have none. They speak only for the member that was asked.

## Fix

None has been tried. The client could ask two more members before it believes either refusal. The runbook says to give all five the same retention.

## Tests

`what_three_members_keep_is_not_refused_on_the_word_of_a_fourth`, in `crates/cli/tests/retention.rs`, is expected to fail.
