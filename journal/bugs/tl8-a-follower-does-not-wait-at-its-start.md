# TL8, TL10. A follower did not wait at its start, and `?` fitted no schema

## How it showed

**Found by** an independent test of clients.

`kedge events --follow` exited if a shard was down when it began (TL8). A decline in a currency that does not exist broke the OpenAPI document's pattern (TL10).

## Cause

Only reads were tried again, and not the opening. The pattern was not changed when `?` came.

## Fix

The opening is tried again too, and `now` stays the time at which the command began. The pattern allows `?`.

## Tests

`a_follower_that_starts_while_the_main_shard_refuses_waits_and_misses_nothing`

The pattern of `CurrencyCode` has no test of its own.
