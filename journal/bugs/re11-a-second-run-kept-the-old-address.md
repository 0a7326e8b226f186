# RE11. A move that was run again left the node with its old address

## How it showed

**Found by** whom is not recorded.

`kedge replace --address` met a slip in the node's `node.toml`, and said "mend it, and run this again". The second run exited 0, and the roster had the new address.
But `node.toml` still listened at the old port, and named the old zone, so nobody could reach the new machine. `kedge relocate` did the same.
So did either command if it was killed, or its disk was full, just before its end.

## Cause

`node.toml` is the operator's, so a command writes into it only what it has changed in the topology. It wrote the topology first. A second run then saw no change.

## Fix

The node's settings are written before the topology. Until both are done, the topology has the old address, and the next run sees the change again.

## Cost

None.

## Tests

- `a_replacement_that_stops_at_a_slip_in_the_settings_moves_the_node_when_it_is_run_again`
- `a_move_that_is_killed_and_run_again_gives_the_node_its_new_address` kills the command at each of its syncs.

## Review

An independent review killed `kedge replace --address` on a running ledger at each of its syncs, ran it again, and started the new machine. Each time it had its address and zone, and joined:
`a_replacement_that_is_killed_and_run_again_gives_a_machine_that_joins`.

A move that was interrupted and given up could leave `node.toml` with the new address and zone, though the topology had the old. That was [RE14](re14-a-move-that-was-given-up.md).
