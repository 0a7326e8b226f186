# U24 and K12. A restore undid freezes, new owners and payments that the store still had

**Part of this bug is open.**

## How it showed

**Found by** a reading of the manual, and then reproduced.

After a restore, a replaced key and a frozen account each paid 900. A payment whose payer never learned its end was in no books ([RE34](re34-an-unknown-end-took-the-funds.md)).

## Cause

A restore knew only its backup, and no backup could be made after the loss.

## Fix

The manual begins with [a last backup](../decisions/311-partial-backups.md), which reads the surviving shards and the object store.

A restore of an older backup [reads the store itself](../decisions/312-a-restore-reads-what-survives.md). It keeps each later freeze, closing and dismissal, and freezes an account that has had a new owner. `lost.csv` says how each later payment by nonce ended.

## Cost

A restore reads every block since its backup.

## What no restore can know

Take one backup, and two ways to go on. In the first, nothing happens. In the second, an account gets a new owner. Then the shard loses its five disks, and has no store, or loses that too. A change of owner sends no receipt, so no other shard has it. The main shard has only a header's hashes, as it would for a payment within the shard, which a third history can make.

The restore gets the same files in the first two, and cannot tell the second from the third. The old key must spend in the first and third, and must not in the second. Freezing every account would keep one promise by breaking the other. The same holds for a change whose block was not final, or whose anchor no place that the restore can reach has.

For K12, let a payer sign two payments that it has funds for only once, and let the funds come before or between them. The backup is the same, and another payee is owed. The manual's step 5 and the owners' books are all that is left.

## Tests

- `the_object_store_keeps_what_was_done_since_the_last_backup_when_every_node_is_lost`
- `a_right_that_the_object_store_shows_to_be_gone_does_not_come_back`, and its twins for a data folder and a newer backup
- `the_restore_lists_how_each_lost_payment_by_nonce_ended`
- With nothing but the backup left, `test_a_key_that_was_replaced_after_the_backup_cannot_spend`, `test_an_account_that_was_frozen_after_the_backup_cannot_spend` and `the_runbook_makes_the_one_of_two_payments_of_unknown_end_that_was_paid` are expected to fail.
