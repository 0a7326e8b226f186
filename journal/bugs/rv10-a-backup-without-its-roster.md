# RV10. A backup that lacked its roster passed as whole

## How it showed

**Found by** an independent test of backups.

With `roster.bin` deleted, the restore exited 0, and USD with 2 decimals had become XXX with none.

## Cause

The first release wrote no roster, so that file was optional. Only money in a second currency made the audit miss it.

## Fix

Backups now begin with `kedge/backup/2`, and every file of such a backup must be there. An older one that lacks the roster is refused if any account has terms, since the first release had none.

The backup's main block commits to its roster, and so shows whether that was ever amended. If it was, the restore seeks it in the operator's folder, the main members' data folders, a newer backup and the object store.

## Cost

An earlier build cannot restore a new backup.

## What no restore can know

In one history the first release revokes a token, and makes a backup. In another, 249b0461 names its currency and makes one, which loses `roster.bin`. Both have only plain accounts, and nothing else survives. The two have the same files in the same formats, and each has the hash of one unknown amendment. The first must restore, and the second must not. So such a backup restores, with a remark. Its balances are right, and `kedge currency name` names its money again.

## Tests

- `a_backup_that_lacks_any_one_file_restores_nothing`
- `test_the_old_store_or_disks_give_the_roster_that_an_old_backup_has_lost`
- `test_an_old_backup_that_has_lost_its_roster_does_not_pass_for_whole` has nothing left, and is expected to fail.
