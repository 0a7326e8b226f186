# CL77. A Rust wallet listed a payment as unsettled after its cancellation had won

## How it showed

An independent review cancelled a payment whose first sending was still unanswered. The cancellation won, so paying again was safe. When the sending timed out, `unsettled()` listed the payment.
A program that also cancels whatever is listed, and pays again if the cancellation wins, would pay again twice.

## Cause

As with [CL76](bug-cl76-a-late-resend-unsettles.md). The wallet knew nothing of a first sending until that ended, so a cancellation had nothing to take off the list.

## Fix

The wallet notes each first sending. Whatever settles its nonce removes the note, and only a sending that is still noted gets listed. If the winner looks like the wallet's own transfer,
the note stays, since only a resend can tell whose it is.

The cancelled payment's `wait` can still end `Unknown`. `resend` then gives `None`, and `cancel` gives the same winner again.

## Cost

An entry in a map for each payment that is not yet acknowledged.

## Tests

`a_payment_that_is_cancelled_while_it_is_unanswered_is_never_listed_as_unsettled`, in `crates/cli/tests/wallets.rs`, fails without the fix.

## Review

None yet.
