# LI32. A block had no prover while those who had not failed it were stuck

## How it showed

**This bug is open.** An independent review saw a block lie for 18 s without a prover. In a scripted story, three followers each begin a whole proof that takes a minute.
The oldest block is taken from its prover and given to the fourth follower, which is as slow and loses it too. It then had no prover for 48 s, though two followers and the leader counted as free.

## Cause

`Turns::assign_whole` gives a block to those who have failed it only when all have. The two that had not were stuck on later blocks, and only the oldest block was ever taken from a slow prover.
So the block waited until one of the four slow proofs ended. Nothing else set a limit.

## What was tried

In `assign_whole`, we counted a follower that is 3 s overdue with any task as if it had failed the block. The block then goes to the best member that is free.
With both changes, for LI31 and LI32, both stories pass, as do 300 plain, 400 harsh and 200 hostile storms, and 581 of kedge-lab's 623 tests.
None failed, but the other 42 had not finished, among them 15 on proving in segments, so the changes were left out.

Since [VA47](bug-va47-a-block-waits-for-a-stuck-prover.md), the leader takes a later block from its stuck prover while the oldest has none.
The test below still fails, with a credit that waits over 39 s. What holds it now was not traced.

## Cost

Credits and finality wait. Nothing is lost.

## Tests

`a_block_that_two_provers_have_failed_does_not_wait_for_two_that_are_stuck` is expected to fail.

## Review
