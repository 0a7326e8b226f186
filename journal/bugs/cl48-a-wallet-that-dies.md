# CL48. A program that died while its Rust wallet was paying could not find the payment

Since [CL52](cl52-a-saved-batch-beside-its-wallet.md) a payment that is saved has only one batch.

## How it showed

**Found by** whom is not recorded.

A program saved `payment.transfer()` as soon as `pay` had returned. The wallet lost that nonce, and paid with the next. What was saved then named another caller's order, so after a crash the payment would look unpaid.
The documentation did say that the nonce can change, but it gave a user of the wallet no way to survive a crash.

## Cause

The wallet chose each nonce and salt, and sent the batch, before its caller could save either. `unsettled_batch` gives them only once the payment has ended unknown.

## Fix

`Wallet::saving` takes a function that is given each new batch before it is sent. If that fails, the batch is not sent. After a crash, the program submits each payment's last batch again.

## Cost

One method. A wallet without it still keeps nothing, as its documentation says.

## Tests

`a_program_that_dies_while_its_wallet_is_paying_settles_the_payment_by_what_it_saved`. It needs the new method, so it does not compile without the fix.

## Review

An independent review read the documentation as a user would. It did not say to drop a saved batch once the wallet has called it safe to pay again. A refused batch is still valid, so sending it after a restart could pay beside its replacement.
It now says so, and how to tell which call a batch is for. The example in the API's page uses the plain wallet, and the next line says when that will not do.
