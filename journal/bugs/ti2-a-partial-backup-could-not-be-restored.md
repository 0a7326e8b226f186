# TI2. A partial backup passed its audit, and could not be restored

## How it showed

**Found by** an independent test of the fixes to restores.

A payee had spent a payment whose payer's shard was lost. `restore --advance-shortfalls` said that no issuer had the money, and no flag got past that. The treasury had paid out its whole supply, or the currency was newer than the lost shard's backup.

## Cause

Only the issuer could advance a shortfall, and only from an account that the backup had.

## Fix

An issuer that the backup lacks is opened with its supply. What the issuer cannot advance comes from the lost payment's payer, who has it back. The operator can name other lenders with `--lender`. The balances exceed the supply by exactly the shortfalls, so some accounts always have the money.

## Tests

- `a_lost_payment_that_was_spent_is_advanced_by_its_payer_if_the_treasury_is_empty`
- `an_issuer_that_is_newer_than_its_shards_backup_advances_from_the_supply`
- `what_the_issuer_and_the_payer_lack_comes_only_from_an_account_that_is_named`
