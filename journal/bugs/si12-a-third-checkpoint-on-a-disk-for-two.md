# SI12. A test took a third checkpoint for fetched history

## How it showed

**Found by** a test in the simulator, when its random draws were changed.

`a_replacement_with_too_small_a_disk_does_not_spend_its_reserve_on_history` failed with 3 of 4 other sets of dice. The replacement had writes that found no room.

## Cause

The replacement fetched no history. Its whole disk holds two checkpoints of 42 KB, and it was started at the instant when the last block became final.
So it could be sent a checkpoint that was two blocks old, write one of its own, and have no room for the draft of the next. That draft filled the disk.

## Fix

The fault was the system's, and is [LI23](li23-a-draft-that-filled-the-disk.md). The test is as it was. A second one lets the committee write its last checkpoints before it starts the replacement.

## Cost

None.

## Tests

`a_replacement_with_too_small_a_disk_fetches_no_history_from_an_idle_committee`. Both tests fail in both modes if a member that is short of disk does fetch history.

## Review

The second test first replaced the old one. An independent review found that its pause hid a real fault, restored the old one, and mended the system.

A second review found the restored test the same as the original, word for word.
