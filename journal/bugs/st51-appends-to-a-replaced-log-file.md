# ST51. A log file that was replaced with an exact copy passed the scrub

## How it showed

**Found by** its author, while fixing [ST50](st50-a-lost-archive-file-that-is-open.md).

A copy of the log's newest file was renamed over it. The scrub passed, though every later append, and with it every vote, went to a file without a name.

## Cause

The scrub reads the log by name, so it did notice a file that was missing or old. It did not ask whether the file that it read was the one that is appended to.
So a copy was noticed only by the first scrub after the next append.

## Fix

The scrub also compares the two, by device and inode. If they differ the node stops, as for any damage to its log.

Until that scrub, a member whose newest log file is removed or replaced still acknowledges entries. It is one of the two damaged seats that a committee can bear,
for at most half of `disk.scrub_seconds`. To notice at once would take a system call in each append.

## Cost

Two `stat` calls in each pass. A file that is replaced with an exact copy costs a restart.

## Tests

- `a_scrub_notices_that_appends_would_go_to_a_file_without_a_name`
- `a_scrub_notices_a_segment_that_is_lost_or_goes_back`, which passed before the fix too

An independent tester removed a running member's log files, and replaced them with exact copies. Each time the node stopped, and was healthy after a start.
