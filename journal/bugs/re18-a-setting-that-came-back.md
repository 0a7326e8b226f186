# RE18. A setting that the operator took out came back, and deleted history

## How it showed

**Found by** an independent tester, on real processes.

The topology had `retention_blocks = 20`. The operator commented that line out of every `node.toml`, in the operator's folder too. Each member of a shard was later relocated, or replaced.
Every command exited 0, and had written the line back in. The members then deleted 4,096 final blocks for good.

## Cause

Commands wrote into `node.toml` what the topology had changed, and also every key of the topology that the file lacked. But to take a key out is how an operator chooses its default.

## Fix

Commands write only what the topology has changed, and the keys that no node starts without: `node`, `data` and `listen`.

If the folder has no `node.toml` for the node at all, the topology is all that there is to go by. The command now warns of that, and prints the settings.
[The runbook](../../docs/operating/retention.md) says to change the topology's number too. Since [RE54](re54-a-fresh-file-had-a-retention.md), such a file has no retention.

## Cost

None. An old copy of the folder still has the settings of its day, and cannot know of later ones.

## Tests

- `a_setting_that_the_operator_took_out_is_not_put_back`
- `the_operator_is_shown_the_settings_of_a_file_that_had_to_be_made_afresh`

Both failed without the fix.

## Review

An independent tester reran the first case with `relocate` and with `replace`, and all history was kept.
