# ST7. A read that failed once erased a block, an archive file or the whole log

## How it showed

**Found by** an independent review of 38db579.

Five members were restarted while one read of each log failed with `EIO`. On sound disks again, all five were empty, and a final
payment was gone. A failed read likewise blanked an archived block, and removed an unfinished archive file or a checkpoint.

## Cause

`EIO` counted as lost bytes, and each store then repaired the supposed damage by removing them. A small file that could not be
read counted as missing. No simulated disk ever failed a read.

## Fix

A failed read is now an assumed fault, and is no damage. At a start it is an error, also for the files `roster`, `pruned` and the
anchor that a rolled-back member keeps, so the node exits and changes nothing. A running archive treats the record as a hole in
memory only, and reads it again in each round of upkeep, since all five disks may have failed together. A checkpoint that cannot
be served is kept, and a new one is made.

## Cost

A sector that is really dead, in the log, a table or the newest checkpoint, stops the node until the operator replaces or empties
the disk. The runbook says how.

## Tests

- `crates/store/tests/read_errors.rs`
- `a_note_that_cannot_be_read_is_not_taken_for_missing`
- `a_committee_loses_nothing_whichever_read_fails_as_it_starts`
- `blocks_that_no_disk_could_read_for_a_while_come_back_without_a_restart`

## Review

An independent review read each place that handles a failed read, and found none that erases anything. It ran two more cases, which
are [ST18](st18-scrub-exits-on-a-failed-read.md) and [ST19](st19-damaged-record-taken-back.md).
