# VA25. A lying leader can make its colleagues hold more than their settings allow

**This bug is open.**

## How it showed

A follower stages room for 33,554,432 accounts for a lying leader, which is four times `limits.staged_accounts`, and about 4 GB if they are
dense. By reading, it also keeps up to 256 unanchored blocks of 32 MiB each. The log repeats both at every start, so a machine with less
memory than that would not come back.

## Cause

What a member stages, and where it closes a block, must be the same in all five. So only the leader can go by its settings, and the others
need a bound that is one of the ledger's rules.

## What was tried

[VA12](bug-va12-staging-past-its-limit.md) and [VA5](bug-va5-unanchored-blocks.md) added those bounds, where there were none. A lower bound
on staging would also be the largest bucket that could ever move.

A full cure would have each parcel prove its accounts against an anchored hand-over, and would put the bound on unanchored bytes in the
genesis. A copy is of no anchored hand-over, so it would need another design. None of that was built.

## Tests

`a_leader_cannot_stage_more_than_its_colleague_is_set_to_hold` is expected to fail.
