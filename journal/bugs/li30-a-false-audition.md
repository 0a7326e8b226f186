# LI30. A member that lies about its auditions wins turns

## How it showed

**Found by** whom is not recorded.

**This bug is open.** A follower proves nothing, and says that it has finished only its auditions. Each time it is given a whole block, whose credits then wait about 7.5 s.

## Cause

Nobody waits for the proof of an audition, so the leader has only the word of the member on trial.

## What was tried

We let only real verdicts clear the mark of any prover whose block was taken from it, as for [LI28](li28-a-false-claim-to-have-finished.md). That stopped the liar.
But an honest prover that has mended gets verdicts only if it overtakes the one whose turn it is, so it went on sitting out, and
`a_prover_that_never_finishes_loses_its_turns_though_it_denies_its_tasks` failed. It was taken out.

No check of auditions would end the delay. A liar can prove them honestly and then sit on its turn, just as a machine does that mends and fails again.

## Cost

Auditions are 10 s apart at least, and each can cost one such block, and those behind it. Nothing is lost. [The threat model](../../docs/concepts/threat-model.md) allows that one member delays its shard.

## Tests

`a_prover_that_falsely_says_that_it_has_finished_an_audition_still_sits_out` is expected to fail.

## Review

An independent review read the argument that a liar can pass any audition honestly, and agrees. The attempt was not run again.
