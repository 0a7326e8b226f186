# LI41. One member could stop its shard's credits by finishing a task again and again

## How it showed

**Found by** an independent review of [LI31](li31-patience-after-a-slow-proof.md).

In an attack on [LI31](li31-patience-after-a-slow-proof.md)'s fix, a follower proved nothing, and said in every pulse both that it was at work on its task and that it had finished.
Its block was never anchored, and the shard soon refused all orders. With segments that happened from each of four seats. With whole proofs it did when no other block came in time.

## Cause

`Turns::hear` let a prover take back that it had finished, and so each pulse counted as a proof that had just ended. Two waits began anew each time:

- A block is taken from its prover after as long as the latest proof took, and a margin. The latest was now always this one, and had taken as long as the leader had waited.
- Segments have 400 ms to reach their gatherer, from when the last was proved.

## Fix

A task that is said to be finished stays finished. The liar then costs one block 7.5 s, or 1.9 s with segments. LI33's fix would also end the wait, but only after 11 s, and only if the leader can prove.

## Cost

A prover that has really lost a finished segment, and proves it again unasked, is waited for only those 400 ms. No format changes.

## Tests

`a_prover_that_says_again_and_again_that_it_has_finished_loses_its_task`

## Review

An independent review saw the test fail without the fix. By reading, it found that a liar can still say once, and late, that it has finished, which adds one margin to that block's wait. No liar was run on real processes.
