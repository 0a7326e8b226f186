# ST81. A colleague's index, or its file `pruned`, made a member erase its archive

## How it showed

**Found by** an independent tester, on real processes.

Four members had a retention, and one kept everything. That one was stopped, given a colleague's `index` folder, and started. It deleted four archive files, which were the last copies,
and reported healthy. An outcome that it had given was then no longer kept. The colleague's file `pruned` did the same, on a shard and on the main shard. A plain restart erased nothing.

## Cause

A member that starts finished any pruning that its index or that file spoke of. Neither says which member wrote it, and the file does not even name its ledger.

## Fix

A start erases no record. The member counts as pruned only what lies before its first record, and corrects the file. An index that begins elsewhere is built again.
Files are now pruned from the oldest on, so that a crash in the middle leaves no hole.

## Cost

A member that crashes between noting a pruning and removing its files builds its index again, and prunes them once its retention allows. So does one that is given an archive file from before
what it has pruned. If that leaves a hole which nobody can fill, and it has no retention, it stays "filling history". A member with no archive file at all forgets how far it had pruned, like a replacement.

Blocks that were lost from the start of the archive still count as pruned if such a file says so. No format has changed.

## Tests

- `a_colleagues_index_erases_nothing`
- `a_colleagues_note_of_how_far_it_has_pruned_erases_nothing`

The tester's three cases were run again, and nothing was erased.
