# SI12. A test took a third checkpoint for fetched history

## How it showed

`a_replacement_with_too_small_a_disk_does_not_spend_its_reserve_on_history` failed with 3 of 4 other sets of dice. The replacement had writes that found no room.

## Cause

The fault was the test's. The replacement fetched no history. Its whole disk holds two checkpoints of 42 KB, and it was started at the instant when the last block became final.
So it could be sent a checkpoint that was two blocks old, write one of its own, and have no room for the draft of the next. That only puts the checkpoint off.

## Fix

The test lets the committee write its last checkpoints before it starts the replacement. What it asserts is the same.

## Cost

None.

## Tests

The same test, with nine sets of dice. It fails in both modes if a member that is short of disk does fetch history.
