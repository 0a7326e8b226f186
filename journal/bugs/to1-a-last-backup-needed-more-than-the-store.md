# TO1, TO2, TO3. A last backup needed more than the store

## How it showed

**Found by** an independent test of the fixes to backups.

- TO1: with a read-only store, the last final block was still lost, as in [TM2](tm2-a-partial-backup-lost-a-stored-block.md).
- TO2: so it was if the main shard had restarted, and waited for the lost shard.
- TO3: with no node and no earlier backup, none could be made.

## Cause

The backup put missing anchors into the store, and read them back. A waiting main shard answers nothing. Only nodes and backups had a roster.

## Fix

The backup writes nothing to the store. `kedge bootstrap` keeps the roster in the operator's folder.

For TO2, a main member answers `anchors_so_far` and `roster_so_far` even while it waits. Both answers are signed, so old disks can make them stale and never false. A rebuild must have the newest anchor, and does not use them.

## Tests

`a_final_block_is_saved_though_the_store_has_yet_to_get_its_anchor`, for TO2 `a_main_shard_that_waits_for_the_lost_shard_still_gives_its_last_anchors_and_its_roster`, and for TO3 `the_store_gives_a_last_backup_of_a_ledger_that_never_had_one`
