# UM1. A damaged backup stopped the last backup

**Found by** an independent test of backups, as a regression of the fix of [UJ1](uj1-backups-were-compared-as-wholes.md).

## How it showed

There was no store, and shard 1 was lost. The newest backup in the folder had one flipped bit in `receipts-1.bin`. No partial backup was made, even with a sound `--older`, so the running shard's final payments were in no backup.

With `accounts-1.bin` damaged instead, and a bucket moved from shard 1 to shard 0 between the two backups, it failed with "nothing has shard 0 before block 4", though that shard's members ran.

## Cause

A shard came from whichever backup had its latest block, and only its file of accounts was checked first. `--older` had become one backup among all, so it no longer led past the damage. A backup that was passed over for one shard was also still used for the others, whose states can be too late to fit. And the search for a state before a bucket's arrival did not bound the backups by that block.

## Fix

If a partial backup cannot be written or fails its audit, the earlier backups are audited as a restore would. If any fails, the command names it and starts again without it. That covers every file. It is not done first, because a backup whose damage is in a part that is not needed can still have a lost shard's latest state.

The search before an arrival now skips any backup that has the shard at or after it.

**Cost:** after a failure, one audit of the newest backups and perhaps a second attempt. That attempt takes nothing from a damaged backup, not even its sound shards.

## Tests

- `a_backup_whose_receipts_are_damaged_does_not_stop_a_last_backup`
- `a_backup_whose_sound_shard_fits_no_other_backup_does_not_stop_a_last_backup`
- `a_shard_is_set_back_past_a_damaged_backup_that_has_it_after_the_arrival`
