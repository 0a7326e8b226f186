# LI28. A prover that falsely said that it had finished kept its turns

## How it showed

**Found by** a review of [LI22](li22-a-prover-that-never-finished.md).

A review of [LI22](li22-a-prover-that-never-finished.md) saw it by reading. In the simulator, a follower that proved nothing and said that it had finished held up a block every 6 s or so, for up to 7.5 s each.

## Cause

Its word counted as a quick proof. When the block was taken from it, only unfinished tasks and proofs that were with the verifiers left a mark, and it had neither.

## Fix

Such a gatherer is marked as one whose proof was stranded (`Turns::replace_slow`). Only real verdicts clear that mark.

## Cost

An honest member that cannot send its finished proof to the verifiers in time is marked in the same way. A liar has another way, which is [LI30](li30-a-false-audition.md).

## Tests

`a_prover_that_falsely_says_that_it_has_finished_loses_its_turns`.

## Review

An independent review saw the test fail without the fix, and corrected the cost.
