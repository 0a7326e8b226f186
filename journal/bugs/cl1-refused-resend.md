# CL1. A refused resend said that the payment would never be made

## How it showed

**Found by** an independent review of 38db579.

The network delayed an order, and `kedge pay` exited 6. The advised resend met an overloaded shard, and exited 4 with "the order has had no effect,
and never will". The delayed order was then paid. Whoever believed the command paid twice.

## Cause

The command took every refusal for the last word. A refusal speaks only for the attempts of one process.

## Fix

When the user names the nonce, a refusal is exit 6, with its reason. Only a conflict is still exit 4. If the reason is an earlier nonce that has not
arrived, the command says how to fill it. `kedge pay --file` likewise says to pay the lines that are left in no other way than by running it again.

## Cost

A first attempt with `--nonce` cannot be told from a resend, so its refusal is exit 6 as well, even for a wrong key.

## Tests

`a_resend_that_is_refused_does_not_say_that_the_payment_will_never_be_made`

## Review

An independent review read the fix, and found nothing.
