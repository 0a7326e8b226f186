# LI32. A block had no prover while those who had not failed it were stuck

## How it showed

An independent review saw a block lie for 18 s without a prover. In a scripted story, three followers each begin a whole proof that takes a minute.
The oldest block is taken from its prover and given to the fourth follower, which is as slow and loses it too. It then had no prover for 48 s, though two followers and the leader counted as free.

## Cause

`Turns::assign_whole` gives a block to those who have failed it only when all have. The two that had not were stuck on later blocks, and only the oldest block was ever taken from a slow prover.
So the block waited until one of the four slow proofs ended. Nothing else set a limit.

## Fix

A follower that is 3 s overdue with any task counts as if it had failed the block (`Turns::is_stuck`). So the block goes to the best member that is free, which in that story is the leader.

Since [VA47](bug-va47-a-block-waits-for-a-stuck-prover.md), the leader takes a later block from its stuck prover while the oldest has none.
The test below still fails, with a credit that waits over 39 s. What holds it now was not traced.

## Cost

While all its colleagues are that late, a member whose proof was rejected can be given the block again.
If fewer than two followers rank above the leader, the block goes back to a slow follower and not to the leader ([LI33](bug-li33-four-stuck-provers.md)).

## Tests

`a_block_that_two_provers_have_failed_does_not_wait_for_two_that_are_stuck`, which was an expected failure.

## Review

An independent review read this fix with that of LI31, and played eight stories in which all four followers were 3 to 25 times slower, and unequally so, for 50 s.
None stalled, and credits took 1.5 s again afterwards. It did not try a liar or real processes.
