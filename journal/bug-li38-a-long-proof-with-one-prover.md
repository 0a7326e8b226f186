# LI38. A long proof was never judged while the leader was its shard's only prover

## How it showed

An independent review of [SE25](bug-se25-one-frame-passes-the-budget.md) altered the simulator's verifiers to treat every proof as long. In two random runs of 310, all four followers of a shard were drained.
Its leader sent its proof again and again, and nothing more of that shard became final.

## Cause

A verifier reads a proof of over 96 MiB only once a second member has sent as much. A follower that is drained, or finds itself slow, was given no proof, so there was no second member.

## Fix

When the leader is the only prover and has failed with a block, a follower that declines turns is given that block (`Turns::second_opinion`).

## Cost

A drained member can now be given a proof, but only then. The leader cannot tell why there are no verdicts, so that also happens while the verifiers are down.

A long proof still needs two members that reach the same two verifiers. It waits for as long as only one does, or while the only prover besides the leader lies and the rest are drained. Undrain them.

## Tests

`a_block_that_gets_no_verdicts_has_a_second_prover_though_all_followers_are_drained` fails without the fix. Both of those runs now pass.

## Review

The reviewer of SE25 wrote this fix.
