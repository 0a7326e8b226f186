# ED20. Each backup that was killed left a hidden folder for good

## How it showed

**Found by** whom is not recorded.

Seven backups of a running ledger were ended half way, by `SIGKILL` or `SIGINT`. None left a false backup, but each left a folder `.unfinished-backup*`, which
later backups did not remove. A scheduler that kills a slow backup each night would fill the disk unseen.

## Cause

The draft was removed only when the command returned.

## Fix

A backup locks its draft, and removes those beside it that nobody has locked.

## Cost

A draft stays until the next backup into the same folder. So does one that is still empty, for good. Where folders cannot be locked, none is removed.

## Tests

`a_backup_removes_the_draft_of_one_that_was_killed_and_not_of_one_that_runs`

## Review

An independent review read the fix for a way to remove a draft that is in use. There is none on one machine, since a draft is locked before it has a cut. Backups from two machines
into one folder need a file system whose locks both of them see.
