# LI40. A long proof gets no second prover while the leader's fellow provers are stuck

**This bug is open.**

## How it showed

An independent review read the fix of [LI38](bug-li38-a-long-proof-with-one-prover.md) beside the change for [LI32](bug-li32-a-block-without-a-prover.md), and wrote a story for a leader's turns.
Three followers are drained. The leader proves a block whose proof has 96 MiB, and the fourth follower never finishes the next. For two minutes the first block went back to the leader, and to nobody else.

## Cause

Verifiers read such a proof only from a second member ([SE25](bug-se25-one-frame-passes-the-budget.md)), and both ways to one are shut:

- `Turns::second_opinion` asks a drained member only once every prover has failed with the block. The stuck follower has never had it.
- `Turns::assign_whole` counts that follower as having failed, so it gives the block back to the leader in the step that took it away. The oldest block thus always has a prover,
  and `Turns::replace_slow` never reaches the later one, as [VA47](bug-va47-a-block-waits-for-a-stuck-prover.md) meant it to.

## What was tried

No fix was built. By reading, either of these would do: counting a stuck prover as having failed in `second_opinion` too, or taking `is_stuck` out of `assign_whole`.

## Cost

That shard's credits and finality wait until the stuck proof ends. Nothing is lost. Restart the stuck member, or undrain another.

## Tests

`a_long_proof_gets_a_second_prover_though_the_leaders_only_fellow_is_stuck` is expected to fail. Its proof is feigned.

## Review

The second reviewer of LI38 wrote this.
