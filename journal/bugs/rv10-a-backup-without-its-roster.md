# RV10. A backup that lacked its roster passed as whole

## How it showed

**Found by** an independent test of backups.

With `roster.bin` deleted, the restore exited 0, and USD with 2 decimals had become XXX with none.

## Cause

The first release wrote no roster, so that file was optional. Only money in a second currency made the audit miss it.

## Fix

Backups now begin with `kedge/backup/2`, and every file of such a backup must be there. An older one that lacks the roster is refused if any account has terms, since the first release had none.

## Cost

An earlier build cannot restore a new backup. An old backup that has only plain accounts and has lost its roster looks like one of the first release. It restores, with a remark.

## Tests

`a_backup_that_lacks_any_one_file_restores_nothing`
