# ST88. A failed listing of the index's folder stopped a running member

## How it showed

**Found by** an independent tester of [ST80](st80-a-failed-read-of-the-index.md), on real processes.

It was that bug's case, but listing a folder of the index failed too. Four of five members exited with `cannot use the history index: Input/output error`, and payments were refused.
With one disk failing, its member exited. Nothing was lost.

## Cause

To wipe a damaged index, a member lists its folders. The fix of ST80 tried again only after an error that was reported as damage, and no error of the wipe was.

## Fix

A device's error in the wipe counts as damage, as it does in every other use of the index. Other errors, such as a refused permission, still stop the node.

## Cost

That of ST80. A device's error in renaming, syncing or removing the old folder is now tried again too.

## Tests

- `a_folder_that_the_device_fails_to_list_counts_as_damage_and_a_forbidden_one_does_not`

The tester's case was run again on five disks, and no member exited. Nor did one in a storm with a retention, in which 805 new indexes could not be made and 13 members lost power meanwhile.
No answer was false. The tester wrote this fix.

## Review

Another independent tester reran the case on five disks. No member exited, and three did with the fix taken out. The test fails without the fix.
In a storm of 40 s with a retention, 311 new indexes could not be made and members were killed four times. No member exited, and no answer about the 10,647 payments was false.
