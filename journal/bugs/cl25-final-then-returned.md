# CL25. `--wait final` exited 0 for a payment that was then returned

## How it showed

**Found by** whom is not recorded.

`kedge pay 1 5000 5 --wait final` exited 0, though account 5000 did not exist. So did its resend, long after the money had come back.

## Cause

Finality is a fact about the payer's shard. The command never asked the payee's.

## Fix

Once a payment in flight is final, the command asks the payee's shard. No account is ever closed, so a payee that exists will be credited,
unless the receipt has been turned back already. Otherwise the command follows the payment to its end, and exits 3.

Finality must not depend on the payee's shard. If that was silent for three seconds, the command still exited 0 with the
outcome `in flight`, and so did `--wait acknowledged`, until CL28 was fixed. The libraries' stages mean what they did.

## Cost

Two reads for each payment between shards that waits for `final`, and three seconds while the payee's shard is down.

## Tests

`a_wait_for_finality_does_not_succeed_with_a_payment_that_is_to_be_returned`

## Review

An independent review ran the case of the silent shard, which became [CL28](cl28-final-and-then-returned.md).
