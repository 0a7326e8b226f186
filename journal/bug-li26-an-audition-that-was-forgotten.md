# LI26. A prover that has mended can sit out while a colleague stays slow

## How it showed

**This bug is open.** In a review of [LI22](bug-li22-a-prover-that-never-finished.md), two followers turned thirty times slower in the simulator, and one of them mended. Over a minute later it still sat out, and the leader proved in its place.

## Cause

The leader remembers one audition (`Form::audition`). Two members that sit out are tried on successive blocks, every 10 s. The second's audition replaces the first's before that has ended, so the first's good news is dropped each time.

## What was tried

Keeping one audition for each seat makes the test below pass. It was found too late to be put through the other scenarios and the storms, so it was left out.

## Cost

With segments, credits took up to 1.53 s, against 0.99 s when the other of the two mended. With whole proofs they were no slower. Nothing is lost.
By reading, it ends when the colleague mends or stops, or the lead moves.

## Tests

`a_prover_that_has_mended_takes_turns_again_though_a_colleague_stays_slow` is expected to fail.
