# YE6. A payout file could not be paid while the object store was down

## How it showed

**Found by** a tester, before its release.

January's blocks were evicted, and the store was down. February's file paid nobody, though 4a168be5 paid it.

## Cause

The command read the run of each earlier batch from its block.

## Fix

[A batch's label](../decisions/841-a-batch-ends-with-its-label.md) is in the index, beside the statement's lines. That also serves the payments of other payers that the payees' statements show.

## Cost

One more request in each batch. Lines from before the key window leave the disk too, so reading those still needs the store, whether they are the payer's or among a payee's newest.

## Test

`test_a_named_payout_file_is_paid_once_while_the_store_is_down`
