# LI27. A block went to a prover that was known to be very slow

## How it showed

**Found by** a review of [LI22](li22-a-prover-that-never-finished.md).

In a review of [LI22](li22-a-prover-that-never-finished.md), two followers took eight times as long over whole proofs. One block in every 6.5 s waited 7.5 s for its credits, for minutes on end.

## Cause

A block went to the best prover that was free. The two quick followers and the leader just keep up. When a block was taken from a slow prover, it kept the third of them busy,
so at the next seal only slow ones were free. That block was taken away in turn after 6 s, and so on.

## Fix

A block waits if a busy member, to which it could then go, would finish it in under half the time that the free one would take (`Turns::outruns`).
That member counts for less the longer it is overdue, so the wait has an end.

## Cost

A prover that has mended unnoticed can stay idle while a block waits for a colleague, until its next audition.
If that colleague hangs, the wait can last half as long as the free one is expected to take, and no block is sealed meanwhile.

## Tests

`a_block_waits_for_a_quick_prover_when_only_very_slow_ones_are_free`.

## Review

An independent review saw the test fail without the fix, and looked for a wait without an end. A member that dies or falls silent loses its tasks, and nothing that it says moves the time at which one is due.
In eight stories, two or three slow followers mended just as the quick ones hung. The longest credit was about 8 s with the rule, and up to 14 s without it.
In twenty random stories of followers that crash or take up to sixty times as long, credits always recovered, with the rule and without it. The oldest block never waited for a task that was 8 s overdue.

Some of those stories held a block for a minute either way. In the two such that were traced, all four followers had been very slow together, and an older rule drew out the wait:
the leader gives a prover three times as long as the latest proof took, even once a colleague is free. That is [LI31](li31-patience-after-a-slow-proof.md).
