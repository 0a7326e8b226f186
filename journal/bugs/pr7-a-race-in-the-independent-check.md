# PR7. The independent check looked at a node that it was killing

## How it showed

**Found by** a run of the independent check, `python -m review`, which itself failed.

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

## Review

An independent review read the change and found it sound. It ran no `python -m review` of its own.

The cause fits: `Ledger.stop` takes a node out of `pids`, and `Faults.count` looks there for each node that has just answered. No limit, fault, workload or seed changed.
Of the two demands for health, the later one remains as it was: no node has ended by itself, and the whole ledger heals in time. Only the earlier one went, which came while the other shard could still be under attack.
Each victim must still heal on its own before the next is struck, and a node that ended by itself is still found. `provers.torment` has no other caller.
The check's other parallel faults (`Faults.round`, `in_every_committee` and the large moves) also make that demand after their threads have ended.
