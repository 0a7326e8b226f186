# LI40. A long proof got no second prover while the leader's fellow provers were stuck

## How it showed

**Found by** an independent review of [LI38](li38-a-long-proof-with-one-prover.md).

An independent review read the fix of [LI38](li38-a-long-proof-with-one-prover.md) beside the change for [LI32](li32-a-block-without-a-prover.md), and wrote a story for a leader's turns.
Three followers are drained. The leader proves a block whose proof has 96 MiB, and the fourth follower never finishes the next. For two minutes the first block went back to the leader, and to nobody else.

## Cause

Verifiers read such a proof only from a second member ([SE25](se25-one-frame-passes-the-budget.md)), and both ways to one were shut:

- `Turns::second_opinion` asks a drained member only once every prover has failed with the block. The stuck follower has never had it.
- With the change for LI32, `Turns::assign_whole` counted that follower as having failed, so it gave the block back to the leader in the step that took it away. The oldest block thus always had a prover,
  and `Turns::replace_slow` never reached the later one, as [VA47](va47-a-block-waits-for-a-stuck-prover.md) meant it to.

## Fix

The change for LI32 was taken out. It did not mend that bug either.

## Cost

None is known.

## Tests

`a_long_proof_gets_a_second_prover_though_the_leaders_only_fellow_is_stuck` fails with that change in place. Its proof is feigned.

## Review

An independent review found the bug, wrote its test and proposed the fix. A second review compared the code with that from before the change: only the fix of LI31 is left of it. It ran no further attack.

A third ran the mixes that [LI38](li38-a-long-proof-with-one-prover.md) lists. No one or two stuck followers kept a long proof from a second prover.
