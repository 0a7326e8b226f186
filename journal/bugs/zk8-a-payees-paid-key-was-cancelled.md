# ZK8, OU2. A payee's key that had paid was called cancelled

## How it showed

**Found by** two testers.

A shop captured with `by`, lost the answer, and cancelled the key. It heard `cancelled`, captured again, and charged twice.

## Cause

The call ran under a derived key in the payer's account, which no read or cancellation could name.

## Fix

[The call leaves notices](../decisions/816-notices-of-a-payees-keys.md) that a cancellation finds. Reads and cancellations also take `hold`.

## Cost

A payee's call waits for one more finality, and needs the payee's shard.

## Tests

`test_a_payees_paid_key_is_never_called_cancelled`

`test_a_payees_cancelled_key_pays_nobody`

`test_a_capture_and_its_cancellation_never_both_win`

`test_one_key_serves_several_payers_and_only_a_holds_payee_cancels_there`
