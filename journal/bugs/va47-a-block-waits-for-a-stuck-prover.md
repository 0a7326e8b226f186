# VA47. The oldest block waited for ever for a prover that was stuck with a later one

## How it showed

**Found by** the simulator's harsh storms.

`kedge-lab sim --harsh --seeds 71` failed on liveness shortly before the fix of PR8: an order to move a bucket was still refused after 90 s.
The move was only a bystander. The shard had anchored nothing after block 24, and so refused all work. Nothing was lost.

The seed then passed again, because other changes had shifted its draws. The cause was still there, and is also in a84b6c6.

## Cause

Three followers were proving, and follower 2 lost its links to the other two while it gathered block 25.

1. A segment did not arrive from follower 3, nor from follower 1 in its place. Both were marked as having failed with block 25, which was to be proved whole.
2. Those who have failed with a block get it again only when all have. So it was kept for follower 2, as soon as that one was free.
3. Follower 2 had a segment of block 28, and could get only two endorsements for it ([VA48](va48-a-prover-that-hears-only-its-leader.md)). It kept saying that it was at work, so it was never silent.
4. The leader looked for slow provers only in the oldest block. That had no prover, so nobody was ever found slow.

Any prover that speaks and never finishes could do the same, once its colleagues had each failed with an earlier block.

## Fix

The leader looks at the oldest block that has a prover (`Turns::replace_slow`). The stuck member loses its task after the usual time, and is then free for the older block.
If it fails with that too, all have, and the others try again.

[LI32](li32-a-block-without-a-prover.md) begins the same way, with all four followers slow, and needed a fix of its own.

## Cost

None while every block has a prover. No format changes.

## Tests

`a_block_does_not_wait_for_a_prover_that_never_finishes_a_later_one`, in `sim/scenarios/segments/stuck.rs`. Three followers' proofs are rejected for six seconds, and the fourth never finishes.
Without the fix, nothing is anchored twenty seconds later. With it, credits take 1.5 s again.

## Review

An independent review read the fix, without running an attack, and found no fault.

A second review ran its test, which passes. It found that a later change for LI32, since taken out, could keep the oldest block from ever lacking a prover, so that this fix did not act ([LI40](li40-a-long-proof-beside-a-stuck-prover.md)).

A third review ran harsh seed 71 at 82bf00dd, where it fails as described. With this fix alone, it passes there.
