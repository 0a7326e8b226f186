# LI22. A prover that never finished kept its turns

## How it showed

**Found by** an independent review.

In an independent review, one follower took a thousand times as long over each proof, and was otherwise well. With whole proofs, credits took up to 7.5 s for as long as that lasted.
With segments, if it also sent pulses that left out its tasks, the wait grew without end: over 30 s after 40 s.

## Cause

The last resort for a block is to take it from its gatherer after about 6 s. That left no mark on anybody's form, which was otherwise judged by finished tasks and by stragglers among segments.
A pulse that leaves out a task makes the rest seem to have only just begun, so such a member was never a straggler. It stayed among the quickest, and was given the next block too.

## Fix

When a block is taken away unproved, each prover with an unfinished task is marked with the time that it has taken (`Turns::replace_slow`). So it sits out until an audition shows that it has mended.

## Cost

A prover that was held up once for that long may sit out for 10 s or more. The first blocks still wait up to 7.5 s. A member that falsely said that it had finished could still win turns: [LI28](li28-a-false-claim-to-have-finished.md) and [LI30](li30-a-false-audition.md).

## Tests

`a_prover_that_never_finishes_loses_its_turns_though_it_denies_its_tasks`.

## Review

An independent review saw the test fail with the fix reverted. Not all can sit out, since form only ranks the provers and the best of them is chosen.
It slowed two, four and all five members thirtyfold for 15 s, with whole proofs and with segments. A minute after all had mended, each follower had its even share.
But one that mends while a colleague stays slow can sit out for as long as that lasts. That has an older cause, and is [LI26](li26-an-audition-that-was-forgotten.md).
In one of the runs with whole proofs, in which two followers stayed eight times slower, a credit still took 7.6 s over a minute on. That was [LI27](li27-a-block-for-a-prover-known-to-be-slow.md).
