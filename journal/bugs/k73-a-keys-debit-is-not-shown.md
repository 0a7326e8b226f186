# K73. A read of a key said nothing while its payee's shard was down

## How it showed

**Found by** a review of the known issues.

It got a bare 503, though the payer's shard knew of the debit.

## Cause

A read shows every write that has been answered, so it needs to know whether the leg has arrived.

## Fix

The 503 has the debit in `transfer`.

It cannot be a 200. The payee's shard may have credited the leg, and a caller been told so, just before it stopped. In another history it stopped a moment sooner, with the leg in flight. In neither has it told the payer's shard, so every running node is the same in both. A read must show `credited` in the first, and must not in the second.

## Cost

A read of a key that takes over half its time is made twice.

## Tests

`a_keys_debit_is_shown_while_its_payees_shard_is_down`

`a_keys_debit_can_be_read_while_its_payees_shard_is_stopped` is expected to fail.
