# U10. A restore forgot every idempotency key

## How it showed

**Found by** a reading of the manual, and then reproduced.

A key paid 100 before the backup. After the restore and `accept-restore`, its resend paid 100 more.

## Cause

Keys are in the history, and a backup had none. Only each caller's care kept an old key from being sent.

## Fix

A backup lists the keys of each shard's window, and [tellers of the restored ledger refuse them](../decisions/310-keys-outlast-a-restore.md).

## Cost

A backup reads every record since the last backup, or of the whole window. An old backup has no keys, and its restore warns of that. A command with `--key` has no list, and so takes only keys of the new ledger.

## Tests

- `no_key_that_a_backup_holds_is_carried_out_again_even_after_two_restores`
- `each_listed_key_is_refused_for_its_own_account_alone_and_a_short_file_is_not_taken`
- `a_restored_ledger_takes_no_old_token_and_no_key_until_the_operator_accepts_it` expected the second payment. It now expects a refusal, and pays under another key.
