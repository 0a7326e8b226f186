# ST50. An archive file that was lost while it was open went unnoticed

## How it showed

**Found by** an independent tester, on real processes.

An archive file was removed under a running member. Long after `disk.scrub_seconds` the member was healthy, and had not fetched it
again. The same was done to each seat in turn. After a crash of all five, no member had those final blocks.

## Cause

An open file stays usable when it is removed, or when another is renamed over it. The archive keeps up to
`store.archive_open_files` open, and the scrub read through those handles, so it found a file sound that no start would find.

The file that is being appended to had the same fault: a sync succeeded in a file without a name. And once a file had been replaced, new
records went to the new file, and were looked for in the old.

## Fix

The archive compares what it has open with what the name leads to, by device and inode. It does so at each step of the scrub, before it opens
a file for writing, and at the end of each sync. A file that is gone becomes holes. One that was replaced is closed and its unsynced records become holes, and
the scrub finds what else the replacement lacks. Colleagues fill the holes, as after any damage.

## Cost

About two `stat` calls for each record that is scrubbed, and a few for each file in a sync of the archive (counted, not measured). None for a payment.
A step of the scrub waits for a sync of the archive that is under way.

## Tests

Each runs on a real folder and a simulated one, with the file removed and with it replaced by an older copy.

- `a_scrub_notices_that_a_file_which_is_open_for_reading_is_lost_or_has_gone_back`
- `a_scrub_notices_that_a_file_which_is_being_appended_to_is_lost_or_has_gone_back`
- `a_sync_does_not_count_records_as_durable_in_a_file_that_has_no_name`
- `a_record_that_is_put_after_its_file_was_lost_or_went_back_can_be_read`

The tester's script was run again on real processes, with files of 16 blocks. Each of the five seats fetched the file again, and the feed began with the first payment after the crash.

An independent tester repeated that with files of 16 and of 4,096 blocks, and then removed, cut, copied or put back 205 files of running shard and main members under load.
After a crash of all ten, none found damage or fetched a record. In 49 crashes, stops, pauses and empty disks under a retention, no member reported damage.

## The other files

The log is [ST51](st51-appends-to-a-replaced-log-file.md), and the small files are [ST52](st52-small-files-were-never-checked.md).
Checkpoints are opened by name for each read, and written afresh in each pass. The index is not checked: a start builds it again from the archive.
