# UE1 to UE5. A last backup or a restore passed over what had survived

## How it showed

**Found by** an independent test of the fixes of TW2, TW4, UC5 and UC8.

| Id | What went wrong | Cause | Fix |
|---|---|---|---|
| UE4 | One flipped bit in one of five logs lost a final payment and a freeze. | A log that damage had cut short counted as read. | The next log is read unless one has reached its last written entry. |
| UE1 | Data folders were ignored in silence where the operator had kept only `operator/`. | A node's settings and keys were needed to open one. | The node's folder is made again, as for a rebuild. One that still cannot be read is named. |
| UE2 | A repeated last backup with `--older` took the name of a better one. | `--older` hid the earlier attempt. | It takes each shard from [whichever is ahead there](uj1-backups-were-compared-as-wholes.md). |
| UE3 | A thaw of an account that the backup had as frozen was not listed. | Only changes that the restore made were. | It is listed as `thawed`, and a reopening as `reopened`. |
| UE5 | With a short key window, a second restore did not trust `found-keys/`. | With no operator's folder, the default window passed for the ledger's. | The window of the found keys stands if nothing names another. |

## Tests

- `test_a_last_backup_reads_the_sound_disks_that_are_brought`
- `test_a_repeated_last_backup_has_no_less_than_the_first`
- `test_a_restore_lists_the_thaw_of_an_account_that_the_backup_has_as_frozen`
- `test_found_keys_are_whole_though_nothing_else_names_their_short_window`
