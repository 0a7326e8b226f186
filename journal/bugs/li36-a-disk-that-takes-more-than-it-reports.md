# LI36. A checkpoint is put off on a disk that takes more than it reports

**This bug is open.** It is the price of [LI23](li23-a-draft-that-filled-the-disk.md).

## How it showed

An independent review found it by reading. A member that is short of disk begins a checkpoint only if the disk reports room for it. A file system that compresses can take more than it reports,
and so can one with blocks kept for root. There a checkpoint is put off that would have fitted, and the log is not cut, until the operator makes room.

It needs less free space than `disk.reserve_bytes`, and less than one checkpoint. The alarm "the disk is nearly full" is on by then, and nothing is lost.

**Found by** an independent review.

## Cause

Nothing tells what a file will take on such a disk, but writing it.

## What was tried

A sample was built, and taken out. Where the checkpoint did not seem to fit, `has_room_for` wrote and synced a quarter of the free space, saw how far the reported free space fell, removed the sample, and scaled the checkpoint's size by that ratio.
The test below then passed. But on a simulated disk that does not compress, another file of an eighth of the checkpoint's size was removed meanwhile, as the log's and the archive's are. The sample seemed to have shrunk, a checkpoint that
did not fit was begun, and it filled the disk. That is LI23 again, which is worse. By reading, no sample shows blocks that are kept for root either.

Writing the checkpoint to find out is LI23. Writing it until little is left was weighed: on every other disk that takes the reserve from the log twice a second,
and a write to the log that finds no room stops the member. That is worse than waiting for the operator, who has been called already.

## Cost

Such a member stays short of disk when it might have freed some by itself. Keep `disk.reserve_bytes` at two checkpoints or more, so that the alarm comes first.

## Tests

`a_checkpoint_is_not_put_off_on_a_disk_that_takes_more_than_it_reports` is expected to fail. Its disk is simulated. No real file system that compresses was tried.

## Review

An independent review read the test and the argument, and tried nothing further.
