# ST93. A data folder that was out of reach for a moment made a member delete the last copy of its history

**Fixed,** in two steps.

## How it showed

**Found by** an independent tester, on real processes.

Four members of a committee had a retention, and the fifth kept everything. That one's data folder was renamed away and back while a client read old blocks, as if its volume had dropped off and returned.
Its next start deleted its oldest archive files, which were the last copies. It then called itself healthy. That happened in three runs of three on a shard, and in one of one on the main shard.
No balance was touched. With the folder left in place, or only two colleagues that prune, it kept all.

## Cause

A file that is not found counts as lost, and is not looked for again. The member gives up lost first blocks that three colleagues have pruned, and notes that height.
The next start found the files, and removed them on the word of that note. That is a case which the fix of [ST75](st75-failed-reads-pruned-the-last-copy.md) had left.

## Fix

That of [ST81](st81-a-colleagues-index-erased-the-archive.md): a start counts as pruned only what lies before its first record.

## Cost

None beyond ST81's.

## The second fix

Until it was restarted, the member still refused those blocks as no longer kept. A file that goes missing under a running member is now looked for again, and is never given up meanwhile. See [journal 104](../decisions/104-signed-retention.md).

## Tests

- `a_start_keeps_the_last_copy_of_files_that_were_out_of_reach` fails without ST81's fix.
- `a_running_member_takes_back_files_that_were_out_of_reach`

Another tester ran the three cases again: a shard with the folder away, a shard with an empty mount point, and the main shard. No file was deleted, and after the restart the old answer was given.
