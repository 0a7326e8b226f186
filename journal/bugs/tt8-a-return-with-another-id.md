# TT8. After a rebuild, a statement gave a returned payment an id that named nothing

## How it showed

**Found by** an independent test of the fixes.

A payment followed its payee's bucket to the payer's own shard, and was turned back there. Its debit was `…-0`, and its return `…-0-e7`.

## Cause

A statement took every credit in it for one that came straight from its payer's shard, unless the statement's account had moved. That holds only if the account is the payee.

## Fix

Only a credit that reached its payee goes by its channel. For any other, the debit is looked up.

## Tests

- `test_a_payment_that_follows_its_payee_and_comes_back_keeps_its_id`
