# LI10. `follower-death` misses its targets of time

## How it showed

This bug is open. The drill `follower-death` misses its strict targets of time, as [the page on failover](../docs/failover.md) shows. Balances were exact.
What this file once said of memory in a storm is now [LI34](bug-li34-callers-pass-the-budget.md).

## Cause

A block whose prover dies is proved again from its start ([journal 040](040-the-record.md#a-followers-death)).

## What was tried

An independent review ran `follower-death --quick` once. It missed three targets, but its calm run was slower still, for want of cores.
No fix was tried.

## Cost

Payments are slower than the target for a moment after a follower dies.

## Tests

`a_followers_death_leaves_credits_within_a_tenth_of_calm` plays it in the simulator, and is expected to fail: credit p99 is 2,045 ms, against 1,587 when calm.

## Review
