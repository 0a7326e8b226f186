# TP3, TP4. The operator's copy of the roster was stale or missing

## How it showed

**Found by** an independent test of the fixes to backups.

With no node and no earlier backup, a last backup restored USD as `XXX` with no decimals (TP3). On an upgraded ledger it could not be made (TP4).

## Cause

The fix of [TO3](to1-a-last-backup-needed-more-than-the-store.md) kept the roster only at the bootstrap, and when a main key changed.

## Fix

Any newer edition replaces the copy, and `kedge upgrade` and `kedge currency` keep theirs too. A code that was given with a cluster file outside that folder is still unknown to such a backup. `kedge currency name` gives it again.

## Tests

`the_store_gives_a_last_backup_of_a_ledger_that_never_had_one`
