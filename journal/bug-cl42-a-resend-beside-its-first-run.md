# CL42. A resend calls a payment unpaid that its first run can still make

**This bug is open.**

## How it showed

`kedge pay 1 3 250` was paused after it had named nonce 0. Another caller took that nonce, and the resend exited 4, which says that paying anew is safe.
The first run then woke, took nonce 1, and paid. The same follows, by reading, if a dead run's order with a later nonce is still on its way, and the resend names the earlier one.

## Cause

A command that loses its nonce takes another. Nothing in the ledger shows that it is about to, so the resend cannot tell this run from one that has died.

## What was tried

The resend now looks for the payment under later nonces ([CL41](bug-cl41-a-resend-with-a-lost-nonce.md)). That finds it once it is acknowledged, and not before.

Three other ways were weighed, and not built:

- The command could never take another nonce. Commands that run at once would then fail each other, which [an earlier entry](035-whose-payment-is-it.md) weighs.
- The resend could cancel the payer's next nonce, and the first run could stop at any cancellation. That would end other callers' payments too. Nor would it stop a stream, which signs nonces ahead.
- A lock would show a first run only to a resend on the same machine, and would not show an order on its way.

## Cost

Resend only once the first run has ended, and with the last nonce that it printed.

## Tests

`a_resend_does_not_call_a_payment_unpaid_while_its_first_run_can_still_make_it` is expected to fail.

## Review
