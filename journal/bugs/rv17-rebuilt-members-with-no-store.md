# RV17, RV7, RV15. A rebuild trusted the folders that it found

## How it showed

**Found by** an independent test of backups and rebuilds.

With `--set objects.url`, it made members that had no store. From `operator/` alone it failed. After a kill in its last step, it refused its own half-written disks.

## Cause

It took each node's folder as it was, and wrote the disks in place.

## Fix

It makes missing folders, and refuses one that names no store, both before the fence. Disks are written as drafts, and renamed last. A note says when all five are whole, so a later run only finishes the renaming.

## Tests

`a_rebuild_fences_nothing_while_the_store_has_a_gap_or_a_new_member_would_have_no_store`
