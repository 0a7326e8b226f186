# ST80. A failed read of the index stopped a running member

## How it showed

**Found by** an independent tester, on real processes.

The disks of a shard failed their reads for six seconds, and took writes as usual, while a client asked for statements. All five members exited with
`the history index is damaged`, since the question was passed from one to the next. Nothing was lost, and no answer was false.

## Cause

A failed lookup marks the index as damaged, and the member wipes it and opens a new one. That reads the new files back, which failed too, and
any error there stopped the node. It is [ST18](bug-st18-scrub-exits-on-a-failed-read.md) again, for the index.

## Fix

If the new index is reported as damaged too, the member goes on, and tries again after 200 ms. The index counts as damaged until it has its owner and the
pruned height again, so the questions that need it are refused meanwhile. The pruned height is also in memory, and in the archive's note.

An index that failed to clear now answers every call as damaged, and no longer as poisoned. Otherwise the next checkpoint, which syncs it, would stop the node.

## Cost

While it lasts, the member is not healthy, prunes nothing, and logs two errors at each try. New blocks wait for the pause between tries before they are archived.
As before, one failed read costs the whole index, and a node whose index cannot be opened anew does not start. The runbook now says so.

## Tests

- `an_index_that_cannot_be_read_stops_nothing_and_is_built_again_once_it_can`
- `an_index_that_failed_to_clear_counts_as_damaged_until_it_is_cleared`

The tester's case was run again on real processes, once with all reads failing on five disks, and once with only those of the index. No member exited,
a payment became final meanwhile, and statements were refused. Six seconds after reads worked again, all five were healthy and gave the same statement as before.
