# RV17, RV7, RV15. A rebuild trusted the folders that it found

## How it showed

**Found by** an independent test of backups and rebuilds.

With `--set objects.url`, it made members that had no store. From `operator/` alone it failed. After a kill in its last step, it refused its own half-written disks.

## Cause

It took each node's folder as it was, and wrote the disks in place.

## Fix

It makes missing folders, and refuses one that names no store, both before the fence. A note lasts for as long as the disks are being written. A run that finds it empties those folders, and rebuilds afresh.

The first fix wrote drafts and renamed them, and kept its note. An independent test of it showed that a mount point cannot be renamed over (TG1), and that a second rebuild took the first one's disks for its own and fenced nothing (TG2). A third test showed that a folder with only `lost+found` was not taken for empty (TI4).

## Tests

`a_rebuild_fences_nothing_while_the_store_has_a_gap_or_a_new_member_would_have_no_store`
