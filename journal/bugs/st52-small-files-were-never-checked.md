# ST52. A running member never checked its small files

## How it showed

**Found by** an independent tester, on real processes, for `identity`, and by its author, while fixing [ST50](st50-a-lost-archive-file-that-is-open.md).

`identity`, `roster`, `pruned`, `checked` and the anchor that halts a member were read only at a start. So they could be lost, spoilt or put back one seat at a time, over any
length of time. A member that has data and no `identity` refuses to start, so a crash could then stop all five for good.

## Cause

The scrub covered the archive, the log and the checkpoint, and nothing else.

## Fix

A data folder remembers the bytes of each small file that it has read or written. Whenever a member has read its log back, it compares those files, and writes
again any that differ. If it cannot, it raises an alarm and tries again within 30 seconds. A verifier has no scrub, and no data that it needs for a start.

The simulator's disk does not remember its small files, so the simulator does not run this.

## Cost

A copy of each small file in memory, and a read of each in each pass. A file that the device fails to read is written again too, with the same bytes.

## Tests

- `small_files_that_are_lost_or_go_back_under_a_running_member_are_written_again`

An independent tester cut `identity` short under each of five running members in turn. Each wrote it again, and all five started after a crash.
That tester also found [ST56](st56-another-folder-was-given-our-identity.md) and [ST57](st57-a-full-disk-was-taken-for-damage.md) in this fix, and another found [ST58](st58-a-true-disk-was-marked-as-old.md).
