# RE13. A preparation that was killed and run again prepared its nodes twice

## How it showed

`kedge prepare` was killed at its last sync, before it had printed anything. The second run exited 0, and listed the folders of shard 2, though the ledger had only shard 0.
Shard 1 was prepared too, on the same machines. Shards are admitted in order, so `kedge admit` would wait for nodes that the operator had never been told of.

## Cause

The command always added nodes, and gave addresses without ports the next free ones. No command takes a prepared node back.

## Fix

If the very nodes that are asked for are the last in the topology, and none of them is in the roster, the command says so, and lists their folders again. It changes none of their files.

## Cost

To prepare a second committee on the same machines before the first is admitted, give its ports, or ask for both in one command.

## Tests

- `a_preparation_that_is_killed_and_run_again_prepares_each_node_once`

## Review
