# RE48. The last machine of a lost preferred zone could not be replaced in another

## How it showed

**Found by** an independent tester, on real processes.

The preferred zone was lost, and its machines were replaced in another. `kedge replace` refused the last one with "no member is in the preferred zone", and
suggested that the main shard was down. So did `--files-only`. The committee stayed a member short.

## Cause

That check is meant to catch a misspelt zone in a new ledger. It ran whenever the topology was read or changed.

## Fix

Only `init` and `restore` make it. `replace`, `relocate` and `stand-in` warn. The preference stays in the topology, and counts again for a member that moves back.

## Cost

A zone that is misspelt later, in `operator/topology.toml`, no longer stops each command. It only affects where leaders are kept.

## Tests

- `the_last_machine_of_the_preferred_zone_can_go_to_another_and_come_back`

## Review

An independent tester reran the case on real processes. Both machines were replaced in another zone, and became healthy. The test fails on the program from before the fix.
