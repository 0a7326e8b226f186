# UB5. A currency's code needed the main shard

## How it showed

**Found by** an independent test of clients and connectors. With only the main shard down, `kedge pay --currency` failed, and so did `kedge balance` of an account in a later currency.

## Cause

Both asked the main shard for the newest roster, only to match a code with a number.

## Fix

A currency never changes, so both take it from any roster that has it: one that the client knows, or a shard's. Only the main shard can say that a code does not exist. The other commands that read the currencies need the main shard for their work.

## Tests

`a_later_currency_is_paid_and_read_while_the_main_shard_is_down`.
