# OP6. A script of preparations that was run again prepared everything twice

## How it showed

**Found by** an independent test of upgrades and everyday commands.

Two committees were prepared one after the other, and both commands were repeated. That made four, and `kedge admit` failed from then on.

## Cause

A repeat was looked for only among the topology's last nodes.

## Fix

Each committee and verifier is looked for among all that are prepared. The command is a repeat if any that it finds is not yet admitted. Both lists are paired from their ends, since a test of this fix showed that an address with no port could take another's node (TG6).

## Tests

`only_the_same_preparation_is_taken_for_one_that_is_run_again`
