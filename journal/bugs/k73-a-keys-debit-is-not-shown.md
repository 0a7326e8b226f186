# K73. A read of a key said nothing while its payee's shard was down

## How it showed

**Found by** a review of the known issues.

It got a bare 503, though the payer's shard knew of the debit.

## Cause

A read shows every write that has been answered, so it needs to know whether the leg has arrived.

## Fix

The 503 has the debit in `transfer`.

It cannot be a 200. The payee's shard may have credited the leg, and a caller been told so, just before it stopped. No other shard can tell that from a leg in flight.

## Cost

A read of a key that takes over half its time is made twice.

## Tests

`a_keys_debit_is_shown_while_its_payees_shard_is_down`
