# LI31. After one very slow proof, a stuck prover kept its block for three times as long

## How it showed

**This bug is open.** An independent review of [LI27](bug-li27-a-block-for-a-prover-known-to-be-slow.md) saw credits take up to 69 s in random stories, after all four followers had been very slow together.
In a scripted story, three followers take 20 s over one whole proof each and then mend, and the fourth never finishes. The three stood idle for 43 s, and credits took 64.5 s.

## Cause

`Turns::replace_slow` gives a prover 3 s more than three times what the latest follower's proof took. A quick proof would correct that figure.
But orders are refused once a block has waited `limits.unanchored_ms`, so no more blocks are sealed, and none comes.

## What was tried

We counted the latest proof's time once: in `replace_slow`, `turn.cost.max(self.last_took) + 2 * turn.cost + DAWDLING`.
With both changes, for LI31 and LI32, both stories pass, as do 300 plain, 400 harsh and 200 hostile storms, and 581 of kedge-lab's 623 tests.
None failed, but the other 42 had not finished, among them 15 on proving in segments, so the changes were left out.

## Cost

Credits and finality wait. Nothing is lost.

## Tests

`a_stuck_prover_is_replaced_soon_after_its_slow_colleagues_have_finished` is expected to fail.

## Review
