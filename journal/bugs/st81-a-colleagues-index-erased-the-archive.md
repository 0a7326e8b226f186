# ST81. A colleague's index, or its file `pruned`, made a member erase its archive

## How it showed

**Found by** an independent tester, on real processes.

Four members had a retention, and one kept everything. That one was stopped, given a colleague's `index` folder, and started. It deleted four archive files, which were the last copies,
and reported healthy. An outcome that it had given was then no longer kept. The colleague's file `pruned` did the same, on a shard and on the main shard. A plain restart erased nothing.

## Cause

A member that starts finished any pruning that its index or that file spoke of. Neither says which member wrote it, and the file does not even name its ledger.

## Fix

A start erases no record on their word. The member counts as pruned only what lies before its first record, and corrects the file. An index that begins elsewhere is built again.
Files are now pruned from the oldest on, so that a crash in the middle leaves no hole.

## Cost

A member that crashes between noting a pruning and removing its files builds its index again, and prunes them once its retention allows. So does one that is given an archive file from before
what it has pruned. If that leaves a hole which nobody can fill, and it has no retention, it stays "filling history". A member with no archive file at all forgets how far it had pruned, like a replacement.

A member prunes nothing while it cannot make that index. So if its disk is quite full after such a crash, the operator must make room.

Blocks that were lost from the start of the archive still count as pruned if such a file says so. No format has changed.

## Tests

- `a_colleagues_index_erases_nothing`
- `a_colleagues_note_of_how_far_it_has_pruned_erases_nothing`

The tester's three cases were run again, and nothing was erased.

## Review

An independent tester ran the three cases again, and nothing was erased. Both tests fail without the fix. The fix also ended the loss of [ST93](st93-files-out-of-reach-were-erased.md).

On real processes, a shard's member was then started twice in each of eight states. Those were: as it was, with pruned files put back as a crash in mid-prune leaves them, the same with a hole, without its first file, with an old index,
with no archive file, as a replacement beside a member that keeps all, and as a replacement that is pruned to the middle of a file. From its first moment, each outcome, feed and statement was refused,
or was the same as that of a member that keeps all. It was healthy within about 4 s each time, and no second start built the index again. Five members that were killed together after pruning, and started with no retention, were healthy in three runs.

One cost was found, and is now named above. A member that was started as after a crash in mid-prune, with no byte free, stayed "filling history" with its alarm, and pruned nothing. It was healthy within 7 s of being given room.
Before the fix, that start removed the files, and was healthy. The old bug was worse.
