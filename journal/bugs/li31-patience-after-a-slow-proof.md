# LI31. After one very slow proof, a stuck prover kept its block for three times as long

## How it showed

**Found by** an independent review of [LI27](li27-a-block-for-a-prover-known-to-be-slow.md).

An independent review of [LI27](li27-a-block-for-a-prover-known-to-be-slow.md) saw credits take up to 69 s in random stories, after all four followers had been very slow together.
In a scripted story, three followers take 20 s over one whole proof each and then mend, and the fourth never finishes. The three stood idle for 43 s, and credits took 64.5 s.

## Cause

`Turns::replace_slow` gives a prover 3 s more than three times what the latest follower's proof took. A quick proof would correct that figure.
But orders are refused once a block has waited `limits.unanchored_ms`, so no more blocks are sealed, and none comes.

## Fix

The latest proof's time counts once. The margin is twice the block's cost and 3 s, as it is in calm. In that story, credits now take under 30 s, of which the slow proofs take 20.

## Cost

When all provers are slow, and one is slower than the latest by that margin, its block is proved twice if a colleague is free. That was not measured on real processes.
A stuck prover still keeps its block for as long as the latest proof took, and that margin.

## Tests

`a_stuck_prover_is_replaced_soon_after_its_slow_colleagues_have_finished`, which was an expected failure.

## Review

An independent review read this fix with a change for LI32 that has since been taken out, and played eight stories in which all four followers were 3 to 25 times slower, and unequally so, for 50 s.
None stalled, and credits took 1.5 s again afterwards. It did not try a liar or real processes.

A second review tried a liar, and found [LI41](li41-a-prover-that-finishes-again-and-again.md), and with two stuck provers [LI42](li42-two-stuck-segments.md). It also traced the cost above in the simulator, with all five provers twenty times too slow.
The latest proof was of a small block and had taken 23 s, so each full block, which needed 59 s, lost its prover after 32. A proof that has been taken away is not timed, so the leader never learned better,
and about two proofs were begun for each block. The second were made by followers that would have been idle, since orders were refused, and the delay stayed level.
On shared cores they would slow the others. It was left so: scaling the latest time by the blocks' costs would multiply one slow proof again.
