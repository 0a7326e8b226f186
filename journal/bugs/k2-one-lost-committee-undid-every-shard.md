# K2 and U3. The loss of one committee undid every shard's final payments

## How it showed

**Found by** a reading of the known issues.

With the main shard lost, or a shard that had no object store, the only way on was the last backup.

## Cause

A backup needed one cut from the main shard, and every shard's accounts at that cut.

## Fix

[A partial backup](../decisions/311-partial-backups.md) takes each shard from its members, the store or an earlier backup.

## Cost, and what is left

It is still a restore, to a new ledger with no history. A shard that loses five disks with no store loses its own payments since the last backup, and their payees give them back. If a bucket has left that shard since then, no partial backup can be made.

No restore can keep those payments. Let an account of that shard pay 100 to one neighbour in one history, and to another in a second. Neither sends a receipt. Once the five disks are gone, all that is left differs only in the hashes of a header at the main shard, and a hash does not give its block back. A different payee is owed in each. Only a copy of the blocks outside the committee can tell, and that is the object store. `test_a_final_payment_outlasts_its_shard_in_a_ledger_with_no_store` is expected to fail.

## Tests

- `the_loss_of_the_main_shard_undoes_no_final_payment_and_no_freeze`
- `a_shard_that_never_made_a_block_is_saved_without_the_main_shard`
- `the_loss_of_a_shard_undoes_only_its_own_payments_and_their_resends_give_the_old_books`
