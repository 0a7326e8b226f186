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

**TO2 is only narrowed.** The command names a committee that waits, and the manual has it serve first, as for a rebuild. A question that a waiting main member answers would end it, and was not built.

## Tests

`a_final_block_is_saved_though_the_store_has_yet_to_get_its_anchor`, and for TO3 `the_store_gives_a_last_backup_of_a_ledger_that_never_had_one`
