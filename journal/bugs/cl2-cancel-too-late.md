# CL2. `kedge cancel` ended alike for "paid" and for "nothing is known"

## How it showed

**Found by** an independent review of 38db579.

A cancellation that was refused, and one that came after the payment, both exited 4 with "the order has had no effect, and never will".
That was true of the cancellation. A reader took it to be about the payment, and then it was false both times.

## Cause

The command gave a conflict and a refusal one code, and one sentence that was written for payments.

## Fix

A refusal is exit 6, and says to run the command again. A conflict is the new exit 8, "too late". The payment that won may be another
caller's, so the command advises the resend with its salt, which tells. Python's `Client.cancel` raised `Refused` in the same way, and now raises `Unknown`.

## Cost

A script that expects 4 from a late cancellation must expect 8.

## Tests

- `a_cancellation_that_came_too_late_is_told_from_one_that_was_not_heard`
- `test_a_cancellation_that_is_refused_leaves_the_payment_unknown`

## Review

An independent review read the fix, and found nothing.
