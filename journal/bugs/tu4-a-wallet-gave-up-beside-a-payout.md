# TU4. Python's wallet gave up beside a payout file

## How it showed

**Found by** an independent test of clients.

While files were paid from the same account, 14% of `wallet.pay` calls raised `Conflict` at once.

## Cause

A batch takes its nonce with the record of a cancellation, and the wallet never takes another nonce after one.

## Fix

It reads the records after that one. If a request's come next, the nonce was a batch's, and the wallet goes on. If they cannot be read, it raises as before.

## Tests

- `test_a_wallet_takes_the_next_nonce_after_a_batch_has_taken_its_own`
