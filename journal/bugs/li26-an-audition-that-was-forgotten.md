# LI26. A prover that has mended can sit out while a colleague stays slow

## How it showed

**Found by** a review of [LI22](li22-a-prover-that-never-finished.md).

In a review of [LI22](li22-a-prover-that-never-finished.md), two followers turned thirty times slower in the simulator, and one of them mended. Over a minute later it still sat out, and the leader proved in its place.

## Cause

The leader remembered one audition. Two members that sit out are tried on successive blocks, every 10 s. The second's audition replaced the first's before that had ended, so the first's good news was dropped each time.

## Fix

The leader keeps one audition for each seat (`Form::auditions`).

## Cost

None. With segments, the bug had made credits take up to 1.53 s, against 0.99 s.

## Tests

`a_prover_that_has_mended_takes_turns_again_though_a_colleague_stays_slow`, which was an expected failure. It tries three pairs of followers.

## Review

An independent review found that the test passed without the fix, once later changes had altered the order of turns. It added the two other pairs, with which the test fails without the fix.
