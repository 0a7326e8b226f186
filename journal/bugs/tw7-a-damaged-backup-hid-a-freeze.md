# TW7. A damaged backup hid the freezes in the one before it

## How it showed

**Found by** an independent test of backups and restores, as a lead.

Monday's backup was restored. Tuesday's had a freeze, and Wednesday's had lost a file. The freeze was undone.

## Cause

A restore consulted only the newest other backup.

## Fix

It tries the newer backups in turn, newest first, until one passes its audit. It seeks a lost roster in all of them too.

## Test

`test_a_damaged_newest_backup_does_not_hide_the_freeze_in_the_one_before`
