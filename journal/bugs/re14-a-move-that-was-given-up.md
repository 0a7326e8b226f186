# RE14. A move that was killed and given up leaves the node's settings at the new address

## How it showed

`kedge relocate --files-only` was killed after it had written the node's `node.toml`, and before the topology. It was then run with the node's old address, and exited 0.
But `node.toml` still listened at the new port, where no peer looks for it. Nothing is lost. `kedge replace --address` moves a node with the same code.

**Found by** an independent review of RE11.

## Cause

`node.toml` is the operator's, so a command writes into it only what differs from the topology. Since [RE11](re11-a-second-run-kept-the-old-address.md) it is written first. A move back to the topology's address sees no change.

## Fix

Before a command changes a node's `listen`, `zone` or `leadership.priority`, it notes that key in `operator/moving`. Whichever command next writes the topology, and any `kedge replace` or `kedge dev`, then writes the noted keys from
the topology, takes out those that it lacks, and removes the note. So a move that is killed is either finished by the same command or undone by the next. That covers the ports that `kedge dev` picks anew too (not run).

The other order of writing was RE11, which was worse. To write the address every time would overwrite an interface that the operator has chosen.

## Cost

A few more syncs for a move, and a file in `operator/` while one is unfinished. A key that the killed move was changing gets the topology's value, and not what the operator had put there, as after a move there and back.
A slip in that node's `node.toml` makes the next command that writes the topology ask for it to be mended.

## Tests

- `a_move_that_is_killed_can_be_taken_back`, which was an expected failure.
- `a_move_that_is_given_up_leaves_no_zone_behind_and_takes_nothing_that_the_operator_chose`. It showed that the first form of the fix left the zone's priority behind.

## Review

An independent review of RE11 found this, and another wrote the first test. An independent tester read the fix, and saw both tests fail with the program from before it.
