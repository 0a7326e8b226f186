# ST57. A small file that a full disk could not replace was taken for damaged

## How it showed

**Found by** an independent tester, on real processes, while testing [ST52](st52-small-files-were-never-checked.md).

The roster changed while a member's disk was full. Until there was room, the member had the alarm `it cannot read its log back, or mend a small file`,
for which the runbook says to replace the disk. Nothing was damaged.

## Cause

The new bytes were remembered even if the write failed, since it might have replaced the file. The old file then differed from them.

## Fix

After a write that fails, the old bytes stay remembered if the file still has them. A file whose first write fails is not remembered.

## Cost

A read after a write that fails.

## Tests

- `a_note_that_could_not_be_replaced_is_not_taken_for_damaged`

The case was run again on real processes. The only alarm was for the full disk.
