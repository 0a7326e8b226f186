# K47. True disks from just after a seal left a committee halted

## How it showed

**Found by** the fix of [ST67](st67-true-disks-copied-over-old-folders.md), in the simulator. True disks were copied over a halted committee's old folders, and it stayed halted.

## Cause

The old note `missing-anchor` stayed. No disk showed that the block had committed, and a halted member stands for no election.

## Fix

The note also names the entry at which the log was found to lack the block. If a member starts on a log without that entry, it is not halted. It still serves nobody until it has the block, and halts again if its committee lacks it.

## Cost

The note is 16 bytes longer. An old note is read as before. An earlier build ignores a new note, and so waits for the other committees and finds the loss again.

## Tests

`true_disks_from_the_very_moment_of_an_anchor_serve_when_copied_over_the_old_folders`, which was an expected failure.
