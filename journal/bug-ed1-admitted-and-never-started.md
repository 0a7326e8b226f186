# ED1. A shard that was admitted could be impossible to start

## How it showed

`kedge admit` failed after its amendment, and its folder was lost. From the backup, `admit` said that all was done, and `bootstrap` said
falsely that the shard had run before. The shard was in every cut, so backups, audits and rebalancing failed from then on.

## Cause

A copy of the folder listed every shard that it had not heard of as started. `bootstrap` took every empty shard that was not in the genesis
for one that had run.

## Fix

A folder lists as started only what it has seen running. `kedge admit` fails while an added shard is empty, and starts it when given
`--never-started`. `kedge bootstrap` and the members' alarm send the operator to `admit`.

## Cost

The operator's word is needed, since a shard with no final block may still have acknowledged payments.

## Tests

- `a_shard_that_another_copy_admitted_and_never_started_can_be_started`
- `bootstrap_does_not_say_of_a_shard_that_never_started_that_it_has_run`
