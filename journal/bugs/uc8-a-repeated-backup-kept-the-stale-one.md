# UC8. A repeated last backup left the stale one in place

## How it showed

**Found by** an independent test of backups and restores.

The command advised a repair, and to back up again. The second run said that `last.partial` existed, with the same exit code as the first. Restoring that lost a final payment of 1000.

## Cause

A partial backup had one name, and none is ever overwritten.

## Fix

Once the new one has passed its audit, the earlier one gets a number, as in `last.1.partial`.

## Test

`test_a_last_backup_that_is_repeated_takes_the_name_and_keeps_the_earlier_one`
