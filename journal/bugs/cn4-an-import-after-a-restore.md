# CN4. On a restored ledger, an import skipped balances with exit 0

## How it showed

**Found by** an independent test of clients.

A customer whom a teller had opened first got no balance, and was not named. An account that a killed import had left half done could never be finished, once it had been paid.

## Cause

On a restored ledger, no statement was taken to be whole.

## Fix

A statement that has the account's opening is whole.

## Cost

An account from before the restore is still counted as `uncompared`, because its history is gone.

## Tests

`an_import_sees_that_an_account_opened_since_the_restore_has_had_no_balance`
