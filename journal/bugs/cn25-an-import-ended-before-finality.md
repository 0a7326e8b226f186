# CN25. `kedge import` exited 0 before its accounts were final

## How it showed

**Found by** an independent test of clients.

Two customers were imported while proofs were slow. A rebuild then lost both accounts.

## Cause

The import waited only for acknowledgements.

## Fix

Before its report, it waits until all that was acknowledged is anchored. It fails, and asks for another run, if that takes too long or a shard has lost blocks meanwhile.

## Cost

A second or two for each run.

## Tests

- `an_import_within_one_shard_ends_only_when_it_is_final`
