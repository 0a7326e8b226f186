# UB2. A relay that started before its `from` disabled the endpoint

## How it showed

**Found by** an independent test of clients and connectors.

With `from` five seconds ahead, nothing was sent until a restart.

## Cause

The ledger refuses a time in its future, and the relay took that refusal as lasting.

## Fix

The endpoint waits until the ledger's time is a second past `from`.

## Tests

`an_endpoint_whose_start_is_in_the_future_waits_for_it`
