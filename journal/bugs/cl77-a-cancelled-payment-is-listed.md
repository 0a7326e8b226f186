# CL77. A Rust wallet listed a payment as unsettled after its cancellation had won

## How it showed

**Found by** an independent review of [CL76](cl76-a-late-resend-unsettles.md).

An independent review cancelled a payment whose first sending was still unanswered. The cancellation won, so paying again was safe. When the sending timed out, `unsettled()` listed the payment.
A program that also cancels whatever is listed, and pays again if the cancellation wins, would pay again twice.

## Cause

As with [CL76](cl76-a-late-resend-unsettles.md). The wallet knew nothing of a first sending until that ended, so a cancellation had nothing to take off the list.

## Fix

The wallet notes each first sending. Whatever settles its nonce removes the note, and only a sending that is still noted gets listed. If the winner looks like the wallet's own transfer,
the note stays, since only a resend can tell whose it is.

The cancelled payment's `wait` can still end `Unknown`. `resend` then gives `None`, and `cancel` gives the same winner again.

## Cost

An entry in a map for each payment that is not yet acknowledged.

## Tests

`a_payment_that_is_cancelled_while_it_is_unanswered_is_never_listed_as_unsettled`, in `crates/cli/tests/wallets.rs`, fails without the fix.

## Review

An independent review read every way in which a note is removed, and found no fault. A note goes only once its nonce is known to be used, or its sending was certainly refused, so a payment
that can still take effect is listed before its `wait` returns. Every sending's end removes its note, so the map does not grow.
