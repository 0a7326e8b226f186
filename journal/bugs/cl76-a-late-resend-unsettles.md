# CL76. A Rust wallet listed a payment as unsettled again after it had been settled

## How it showed

**Found by** an independent review.

An independent review resent an unknown payment, and cancelled its nonce while the resend was still unanswered. `unsettled()` was then empty, and when the resend timed out it listed the payment again.
A program that cancels whatever is listed, and pays again if the cancellation wins, would pay again twice.

## Cause

Every attempt that ended unknown put its nonce on the list, even a resend whose nonce another call had taken off.

## Fix

Only a payment's first sending puts it on the list.

## Cost

None.

## Tests

`a_resend_that_ends_late_does_not_unsettle_a_payment_that_has_been_cancelled`, in `crates/cli/tests/wallets.rs`, fails without the fix.

Before it, twelve tasks shared three wallets of one account for 15 s, with short timeouts, dropped futures, cancellations and resends. Of 16,654 calls, none was paid twice, and none was paid
that was dropped, refused or called a conflict.

## Review

An independent review found that a first sending could do the same: [CL77](cl77-a-cancelled-payment-is-listed.md).
Another saw the test fail at its last assertion with the fix reverted.
