# RE14. A move that was killed and given up leaves the node's settings at the new address

**This bug is open.**

## How it showed

`kedge relocate --files-only` was killed after it had written the node's `node.toml`, and before the topology. It was then run with the node's old address, and exited 0.
But `node.toml` still listened at the new port, where no peer looks for it. Nothing is lost. `kedge replace --address` moves a node with the same code.

## Cause

`node.toml` is the operator's, so a command writes into it only what differs from the topology. Since [RE11](bug-re11-a-second-run-kept-the-old-address.md) it is written first. A move back to the topology's address sees no change.

## What was tried

Nothing was built. The other order was RE11, which was worse. To write the address every time would overwrite an interface that the operator has chosen.
The folder would have to note a move before it begins. Until then, finish the move and then take it back, or mend `listen` and `zone` by hand.

## Cost

None.

## Tests

`a_move_that_is_killed_can_be_taken_back` is expected to fail.

## Review

An independent review of RE11 found this, and another wrote the test.
