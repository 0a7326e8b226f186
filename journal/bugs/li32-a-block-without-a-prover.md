# LI32. A block had no prover while those who had not failed it were stuck

## How it showed

**Found by** an independent review.

An independent review saw a block lie for 18 s without a prover. In a scripted story, three followers each begin a whole proof that takes a minute.
The oldest block is taken from its prover and given to the fourth follower, which is as slow and loses it too. It then had no prover for 48 s, though two followers and the leader counted as free.

## Cause

`Turns::assign_whole` gives a block to those who have failed it only when all have. The two that had not were stuck on later blocks, and only the oldest block was ever taken from a slow prover.
So the block waited until one of the four slow proofs ended. Nothing else set a limit.

The two followers that counted as free were not. A prover from which a block is taken goes on with it, since its proof would still count, and a new task waits behind that one.
So all four were stuck, and no passing of blocks among them could help. That is [LI33](li33-four-stuck-provers.md).

## Fix

That of LI33: the leader proves the oldest block once it is overdue. Credits take under 15 s in that story.

## What was tried

A follower that was 3 s overdue with any task was counted as if it had failed the block, so that the block went to the best member that was free.
The story passed with it before VA47 was fixed.

Since [VA47](va47-a-block-waits-for-a-stuck-prover.md), the leader takes a later block from its stuck prover while the oldest has none.
With both changes the test below still failed, with a credit that waited 39.5 s, and it waits over 39 s with that of VA47 alone.
The first change also caused [LI40](li40-a-long-proof-beside-a-stuck-prover.md), so it was taken out.

## Cost

See LI33.

## Tests

`a_block_that_two_provers_have_failed_does_not_wait_for_two_that_are_stuck`, which was an expected failure.

## Review

An independent review ran the test with both changes in place, saw it fail, and reopened the bug. The test is as it was. That was before the fix above.
A second review saw the test fail without that fix, and pass with it. Its other attacks are under [LI33](li33-four-stuck-provers.md#review).
