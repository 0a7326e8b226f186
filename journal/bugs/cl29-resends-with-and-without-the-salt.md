# CL29. A resend with the salt took an earlier resend without it for another's payment

## How it showed

**Found by** an independent review of [CL3](cl3-lost-salt.md).

A payment ended unknown. It was sent again with `--nonce 0` alone, against the command's advice, and was made. It was then sent with `--nonce 0 --salt …`,
which exited 4: another order has the nonce. Whoever paid anew on that code paid twice. The Rust wallet's `resend`, the front doors and Python said `Conflict` in the same way.

## Cause

The salt is all that tells a payment from an identical one. The order that took the nonce had none, and the client asked only whether it had this one.

## Fix

The client now also asks whether the winner had any salt, with the new question `salted`. A winner with another salt is a rival, and that is still a conflict.
A winner with none may be the caller's own, which only the caller knows. That is the new outcome *lookalike*: exit 9, the state `LOOKALIKE`, and `Lookalike` in both libraries.
Each says how to settle it. A wallet or a command that has just picked the nonce knows of every attempt, so it takes the next nonce as before.

Calling every identical winner unknown would have left a real rival's victim with no way to settle, which is [CL3](cl3-lost-salt.md) again.

In the opposite order, a resend with no salt finds the salted payment and calls it made. It names a payment only by its nonce and terms, and that payment is made.
The command now adds that only the salt tells it from another caller's.

## Cost

One state, one exit code and one question. A batch that loses to an identical transfer makes one more read. A program that salts its own batches must know the new state.

## Tests

- `a_resend_with_the_salt_knows_the_payment_of_an_earlier_resend_without_it`
- `a_resend_that_cannot_tell_whose_payment_has_the_nonce_says_how_to_settle_it`, in both orders
- `a_wallets_resend_does_not_call_it_safe_to_pay_again_after_the_bare_transfer_was_paid`
- `test_a_salted_resend_does_not_call_unpaid_what_was_paid_without_the_salt`, over HTTP
- `test_a_wallet_that_loses_its_nonce_to_a_transfer_with_no_salt_takes_the_next`

## Review

An independent review found that `salted` has the scope, the charge and the limits of `included`, and reads the same one block, on the shard that took the nonce. A pruned block gives "not kept".
The hostile simulator never sent it. It now does, and the oracle judges each answer: 200 seeds passed, and a planted wrong answer failed 10 of 36.
The users of the promise check now sometimes leave the salt out, and obey exit 9.

Exit 9 said that the payment "has been made" even if it was declined. That is mended, and `a_resend_does_not_say_of_a_declined_payment_with_no_salt_that_it_has_been_made` shows it.
A resend with a salt that a later one had replaced became [CL37](cl37-a-salt-that-nobody-heard.md). The test of Python's wallet fails without its fix.
