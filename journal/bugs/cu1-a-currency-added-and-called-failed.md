# CU1. `kedge currency` failed after it had added a currency

## How it showed

**Found by** a reading of the command.

It exited with an error about the main shard or another shard, although the currency was there for good.

## Cause

After the amendment it read the roster twice more, and every currency's issuer, only to keep a copy and to print the list.

## Fix

It keeps and lists the roster that the amendment's own answer has. An issuer that cannot be read gets a warning, and its `issued` is null.

## Cost

None.

## Tests

`a_currency_that_has_been_added_is_no_failure_although_no_roster_can_be_read_afterwards`
