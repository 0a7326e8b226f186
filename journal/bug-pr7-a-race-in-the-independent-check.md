# PR7. The independent check looked at a node that it was killing

## How it showed

`python -m review --first` ended after nine minutes with `KeyError: 'shard-1-3'`, on a build of 6eba485. Its record was not complete, so it was not judged.

## Cause

Two threads strike provers, each in its own shard. The first to finish demanded that the whole ledger be healthy, and noted each node's process, while the other killed one.
The ledger was not at fault.

## Fix

The same demand is made once, when both have finished.

## Cost

None.

## Tests

None but the check itself, which seldom meets the race.
