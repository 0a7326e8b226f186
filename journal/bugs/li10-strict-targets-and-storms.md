# LI10. `follower-death` misses its targets of time

## How it showed

**Found by** the drill `follower-death`.

This bug is open. The drill `follower-death` misses its strict targets of time, as [the page on failover](../runs/failover.md) shows. Balances were exact.
What this file once said of memory in a storm is now [LI34](li34-callers-pass-the-budget.md).

## Cause

A block whose prover dies is proved again from its start ([journal 040](../decisions/040-the-record.md#a-followers-death)).
With whole proofs, calm credit p99 is 1,587 ms in the simulator, so the target is 1,746. No scheduler that burns one proof for each block in calm can meet the target:

- A tenth of calm is 159 ms, and a p99 lets the first 140 ms of a block's payments be later still. So the block may end about 300 ms late.
- Its prover can die just before it ends, and work that is lost is done again in full.
- If all four survivors were idle, knew at once, and took a segment each, they would need 381 ms. One of them is busy with the next block.

So a second proof must begin before the death, and therefore for every block.

## What was tried

An independent review ran `follower-death --quick` once. It missed three targets, but its calm run was slower still, for want of cores.

Two fixes were built, and played with a death at five moments 100 ms apart, for each follower.

| | the worst p99 at each moment, ms |
|---|---|
| as it is | 2,439; 2,048; 2,148; 2,244; 2,345 |
| a lost whole proof is made again in segments | 1,948; 1,591; 1,658; 1,764; 1,868 |
| every block has a backup | 1,642; 1,638; 1,636; 1,643; 1,636 |

Backups at all times double the CPU for proofs. Cutting the second attempt overrules `proof.segments = 1`, and still misses when the prover dies late in its proof, though it passes at the one moment that the test tries.
Whole proofs are what a ledger chooses when it has no CPU to spare, so both were taken out.

## Cost

Payments are slower than the target for a moment after a follower dies.

## Tests

`a_followers_death_leaves_credits_within_a_tenth_of_calm` plays it in the simulator, and is expected to fail: credit p99 is 2,045 ms, against 1,587 when calm.

## Review

An independent review checked the sums, and they hold. A quarter of a block costs 362 ms at the least, and a fifth about 320 ms, so both are over the 300.
They assume the drill's window of about 15 s, and that nothing of a proof outlives its prover. Sending parts ahead would be segments, which cost more CPU. The two attempts were not run again.
