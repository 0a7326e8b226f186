# ST80. A failed read of the index stopped a running member

## How it showed

**Found by** an independent tester, on real processes.

The disks of a shard failed their reads for six seconds, and took writes as usual, while a client asked for statements. All five members exited with
`the history index is damaged`, since the question was passed from one to the next. Nothing was lost, and no answer was false.

## Cause

A failed lookup marks the index as damaged, and the member wipes it and opens a new one. That reads the new files back, which failed too, and
any error there stopped the node. It is [ST18](st18-scrub-exits-on-a-failed-read.md) again, for the index.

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

## Review

An independent tester ran the first case again, and no member exited. Both tests fail without the fix.

Two storms failed from 5% to all of the reads on one, two or five disks, under load. One had a retention and failed only the index, and the other failed all files. In 23 rounds, 730 new indexes could not be made,
and 13 members lost power while their reads failed. 726 outcomes, 760 pages of statements and 86,528 resent orders agreed with the first answers. Nothing within the retention was called not kept,
no member's pruned height fell, and none exited.

With the reads of all five indexes failing for 72 s under load, no member's open files, threads or memory grew, and blocks were archived as usual. Each log grew by about 1 KB a second.

A member still exited if listing a folder of its index failed too. That is [ST88](st88-a-failed-listing-of-the-index.md).
