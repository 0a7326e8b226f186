# U10. A restore forgot every idempotency key

## How it showed

**Found by** a reading of the manual, and then reproduced.

A key paid 100 before the backup. After the restore and `accept-restore`, its resend paid 100 more.

## Cause

Keys are in the history, and a backup had none. Only each caller's care kept an old key from being sent.

## Fix

A backup lists the keys of each shard's window, and [tellers of the restored ledger refuse them](../decisions/310-keys-outlast-a-restore.md).

An earlier release's backup lists none, so [the restore reads them from the old store](../decisions/312-a-restore-reads-what-survives.md). Failing that, [tellers take only keys that are certainly new](../decisions/313-keys-that-nothing-lists.md).

## Cost

A backup reads every record since the last backup, or of the whole window. After an old backup with no store, callers must put a prefix on their keys. A command with `--key` has no list, and so takes only keys of the new ledger.

## Tests

- `the_keys_that_a_backup_lacks_come_from_the_store_or_else_no_old_key_is_taken`, and `test_the_old_store_gives_the_keys_that_an_old_backup_lacks` on the frozen ledger of 249b0461
- `no_key_that_a_backup_holds_is_carried_out_again_even_after_two_restores`
- `each_listed_key_is_refused_for_its_own_account_alone_and_a_short_file_is_not_taken`
- `a_restored_ledger_takes_no_old_token_and_no_key_until_the_operator_accepts_it` expected the second payment. It now expects a refusal, and pays under another key.
