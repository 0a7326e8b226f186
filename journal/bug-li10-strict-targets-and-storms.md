# LI10. `follower-death` misses its targets of time, and a storm takes memory beyond the budget

## How it showed

This bug is open. The drill `follower-death` misses its strict targets of time, as [the page on failover](../docs/failover.md) shows. Balances were exact.
A storm of requests has taken a member to 616 MB, where the budget is about 400 ([journal 051](051-memory.md)).

## Cause

A block whose prover dies is proved again from its start ([journal 040](040-the-record.md#a-followers-death)). For the second, the budget leaves out what [the gateway's limits](../docs/limits.md#the-gateway) let callers pile up.
What held those 616 MB was not measured, nor was the budget that the member then reported, which rises with large blocks.

## What was tried

An independent review ran `follower-death --quick` once. It missed three targets, but its calm run was slower still, for want of cores.
No fix was tried for either.

After the fix of [PR1](bug-pr1-memory-over-budget.md), two storms were run on six busy cores, and neither passed the budget. Beside 625,000 accounts, a client that offered 60,000 payments a second
took members to 286 MB, where they reported a budget of 429. In `kedge-lab scenario storm` the largest held 545 MB, with 1,745,001 accounts, for which the budget is at least 578.
The shard carried only about 6,000 payments a second in both, so they do not rule out what a faster machine would let pile up.

## Cost

Payments are slower than the target for a moment after a follower dies. A machine that has only the budget's memory may lose its node in a storm.

## Tests

`a_followers_death_leaves_credits_within_a_tenth_of_calm` plays the first in the simulator, and is expected to fail: credit p99 is 2,045 ms, against 1,587 when calm.
`a_storm_of_requests_leaves_a_member_within_the_budget_that_it_reports` is expected to fail too. Two tokens leave long requests unfinished, within the gateway's limits,
and a member of an empty ledger holds 238 MB where it reports a budget of 164.

## Review

An independent review wrote that test. It shows the cause that is named above, and is not the storm of payments that took 616 MB, which has not been reproduced.
