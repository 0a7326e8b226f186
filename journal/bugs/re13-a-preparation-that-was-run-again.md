# RE13. A preparation that was killed and run again prepared its nodes twice

## How it showed

**Found by** an independent review of [RE10](re10-folders-that-were-never-synced.md).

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

An independent review prepared committees in a row: on other machines, on the same, and on the same with ports. Only a repeat of the last was taken for a second run: `only_the_same_preparation_is_taken_for_one_that_is_run_again`.
By reading, `--files-only` with no node answering can also take a shard that was added and admitted for one that is only prepared. It then adds nothing, and says to give ports.
With the fix taken out, its test fails.
