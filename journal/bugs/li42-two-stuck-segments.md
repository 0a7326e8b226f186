# LI42. Two provers that stuck on one block's segments kept them

## How it showed

**Found by** an independent review of [LI31](li31-patience-after-a-slow-proof.md).

It showed in an attack on [LI31](li31-patience-after-a-slow-proof.md)'s fix. Two followers stuck on their segments of one block, and went on answering.
With five of the six pairs, credits took 14 to 32 s, though the other two followers were sound and free.

## Cause

A late segment is taken from its prover only if it is the last that is missing. With two missing, the leader waited for the whole block's time, and then dismissed the gatherer, who may have done nothing wrong.
The next gatherer waited as long for the same segments, and so on, until one of the two happened to be chosen.

## Fix

When that time is up and segments are still unproved, their provers have failed with the block, and it is proved whole. Credits take under 9 s with every pair.

## Cost

The segments that were finished are proved again. Their provers go on, so a late segment can still count, unless the gatherer itself is given the whole block. No format changes.

## Tests

`a_block_does_not_wait_for_two_provers_that_stick_on_its_segments`

## Review

An independent review saw the test fail without the fix. In the simulator it made provers 10 to 30 times too slow for 40 s, in 32 ways: the fix shortened the longest credit in four, and changed nothing in the rest.
With one block, three provers 25 times too slow and the fourth 10 times, credits took 9.6 s where they had taken 12.8. From one seat they took 19.1 s where they had taken 18.6, which is about one whole proof more than the segments needed.
A member that proves a block whole uses no colleague's segments. The gatherer also still counts as having failed with the block, though it may have done nothing wrong. Both were left.
