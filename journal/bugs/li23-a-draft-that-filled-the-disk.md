# LI23. A checkpoint that could not fit filled the disk

## How it showed

**Found by** a test in the simulator, when its random draws were changed.

`a_replacement_with_too_small_a_disk_does_not_spend_its_reserve_on_history` failed with 3 of 12 sets of dice, since writes found no room ([SI12](si12-a-third-checkpoint-on-a-disk-for-two.md)).

## Cause

A member began a checkpoint whatever room it had. One that could not fit was written until the disk was full, removed, and begun again every half second.
A write to the log in such a moment would find no room, and that stops the member. No run showed that, but the reserve is there to prevent it.

## Fix

A member that is short of disk first measures the checkpoint, and begins it only if it fits (`Checkpoints::has_room_for`). Otherwise it tries again later, as before.

## Cost

Such a member encodes each checkpoint twice. One that is put off no longer counts in `writes_without_room`; the alarm "the disk is nearly full" is on meanwhile.
On a file system that compresses, one may be put off that would have fitted ([LI36](li36-a-disk-that-takes-more-than-it-reports.md)). One that only just fitted could still leave the log no room ([VA46](va46-a-checkpoint-took-the-rest-of-the-reserve.md)).

## Tests

`a_checkpoint_that_cannot_fit_does_not_fill_the_disk_and_is_written_once_it_can`. The test that first showed it is unchanged, and passes with 24 sets of dice.

## Review

An independent review read the fix. A checkpoint frees nothing until it is whole, so one that does not fit never let the log be cut before either, and it is measured again every half second.
The exception is a disk that takes more than it reports as available: one that compresses, or one with blocks kept for root, if the member runs as root.
There a checkpoint that would have fitted is put off, and the log is not cut, until the operator makes room. That was not run.
