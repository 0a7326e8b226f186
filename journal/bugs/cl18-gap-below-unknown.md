# CL18. The Rust wallet could not settle a payment behind a refused one

## How it showed

**Found by** an independent review of 38db579.

Two payments went at once. Nonce 0 was refused, and nonce 1 ended unknown. With all well again, neither `resend` nor `cancel` could settle nonce 1.

## Cause

No order can take a nonce before those below it are used, and only a new payment would have filled nonce 0.

## Fix

Both calls first send a cancellation for each free nonce below. The nonce stays free in the wallet, in case that cancellation fails.

## Cost

A payment that is made just then may lose its nonce to the cancellation. It ends as `Conflict`, which is true.

## Tests

`a_wallet_can_settle_an_unknown_payment_behind_one_that_was_refused`

## Review

An independent review read the fix, and found nothing.
