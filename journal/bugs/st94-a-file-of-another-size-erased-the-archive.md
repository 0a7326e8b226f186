# ST94. One archive file with another number of heights made a member erase all its others

## How it showed

**Found by** two independent testers, on real processes.

Four members had a retention, and one kept everything, in files of 8 blocks. Its first file was replaced, as [the runbook](../../docs/operating/retention.md#lost-history) says, by one from an old disk that had files of 16.
As it started, it deleted all its other files, which were the last copies of 32 blocks. With an old disk that had files of 8, it kept all. So it takes a change of `store.archive_segment_heights`, which no guide suggests.

## Cause

The first file in the folder decided how many heights a file has. Files with another number were removed, on the ground that they could be fetched again. That is older than [ST81](st81-a-colleagues-index-erased-the-archive.md)'s fix.

## Fix

The node refuses to start, names one file of each kind, and changes nothing.

## Cost

Such a member stays down until the operator takes the stray files out. No format has changed.

## Tests

- `a_file_with_another_number_of_heights_erases_nothing`

The case was run again. The node refused to start, and once the stray file was taken out it gave the old answer.

## Review

An independent tester ran the case on real processes. The node refused to start, and its archive files kept their names. The program from before the fix deleted files.

No ordinary path to two sizes was found. A running node writes one size, and takes it from its files if it has any. In 77 rounds a member was killed and started with
a size and a retention chosen at random, at times on an empty folder (11 rounds) or without its archive files. The size of its files changed 16 times. No folder had two sizes, and no start was refused.
No round caught a member whose pruning had left it no file.

The runbook said that a member whose own files are moved out fetches their blocks again. That held when nobody pruned. When its four colleagues had pruned 32 of those blocks,
it stayed "filling history" for the 25 s that it was watched, and refused them as no longer kept, until its files were put back. The runbook now says so.
