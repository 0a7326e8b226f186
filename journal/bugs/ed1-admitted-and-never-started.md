# ED1. A shard that was admitted could be impossible to start

## How it showed

**Found by** an independent review of 38db579.

`kedge admit` failed after its amendment, and its folder was lost. From the backup, `admit` said that all was done, and `bootstrap` said
falsely that the shard had run before. The shard was in every cut, so backups, audits and rebalancing failed from then on.

## Cause

A copy of the folder listed every shard that it had not heard of as started. `bootstrap` took every empty shard that was not in the genesis
for one that had run.

## Fix

A folder lists as started only what it has seen running. `kedge admit` fails while an added shard that the folder has not seen running is empty, and starts it when given
`--never-started`. `kedge bootstrap` and the members' alarm send the operator to `admit`.

## Cost

The operator's word is needed, since a shard with no final block may still have acknowledged payments.

## Tests

- `a_shard_that_another_copy_admitted_and_never_started_can_be_started`
- `bootstrap_does_not_say_of_a_shard_that_never_started_that_it_has_run`

## Review

An independent review read `admit`, `bootstrap` and the two tests, and tried the commands by hand, once, with real processes. One copy of the folder admitted a shard and failed to start it.
From a second, `bootstrap` sent the operator to `admit`, with or without `--never-started`, and `admit` asked for that word. Given it, `admit` failed while one member was down, and started the shard
once all five were up. The audit then passed.

Then the shard's five data folders were deleted. No command started it again: from a third copy, `admit --never-started` was refused, because of the members' marks.

**It found [ED18](ed18-admit-beside-five-empty-disks.md).** From the folder that had seen the shard running, `admit` then exits 0 and says only that every node is admitted already. It starts nothing, which is right,
but does not say that the shard's disks are empty. `kedge bootstrap` and the members' alarm do.
