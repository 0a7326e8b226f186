# CL29. A resend with the salt takes an earlier resend without it for another's payment

## How it showed

A payment ended unknown. It was sent again with `--nonce 0` alone, against the command's advice, and was made. It was then sent with `--nonce 0 --salt …`,
which exited 4: another order has the nonce. Whoever pays anew on that code pays twice. This is open.

## Cause

The salt is all that tells a payment from an identical one. The order that took the nonce had none, so it looks like another caller's.

## What was tried

The command says that an identical payment "is yours only if you sent it without" the salt, and all its advice names the salt.

Calling every identical winner unknown would leave a real rival's victim with no way to settle, which is [CL3](bug-cl3-lost-salt.md) again.
Not yet tried: asking whether the winner had no salt at all, and saying "cannot tell" only then. A member answers that question only of salted batches.

## Tests

`a_resend_with_the_salt_knows_the_payment_of_an_earlier_resend_without_it`, which is expected to fail
