# LI33. The leader does not prove when all four followers are stuck

## How it showed

**This bug is open.** It showed while [LI32](bug-li32-a-block-without-a-prover.md) was traced. All four followers began whole proofs that took a minute, and went on answering.
No block was sealed until the first ended, and credits took 61 s, though the leader could have proved each block in a second.

## Cause

`Turns::replace_slow` takes a block from a slow prover only if a colleague is free, and the leader does not count while three followers are fit.
That is meant: four slow followers usually mean too much load, and the leader has payments to acknowledge. But the rule has no limit in time.

## What was tried

Nothing yet. A fix must tell four stuck provers from a shortage of CPU, in which proving anything twice makes all slower still.

## Cost

Credits and finality wait until one follower finishes or is restarted. Nothing is lost.

## Tests

`the_leader_proves_when_all_four_followers_are_stuck` is expected to fail.

## Review
