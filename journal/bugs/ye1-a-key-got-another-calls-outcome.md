# YE1 to YE3. A key got another call's outcome

YE3 was fixed later, and has [its own file](ye3-a-notice-lapsed-before-its-key.md).

## How it showed

**Found by** a tester, in the [notices of a payee's keys](../decisions/816-notices-of-a-payees-keys.md), before their release.

- YE2: a shop used an order's number for its capture and its refund. The refund never arrived, and its key read `credited`.
- YE1: a cancellation that named the payer and the hold said `cancelled` of a payee's paid key.
- YE3: a shop settled every customer under one key. One window after the first call, a later paid call was `cancelled` under the payee.

## Cause

YE2: a payee with no call of its own was given the outcome of the noticed call. YE1: naming a hold skipped the notices, even for a payer, whose key is the same with any hold. YE3: later calls reuse the first calls' notices, which lapse first.

## Fix

A notice only ever gives 409 `key_reused`. The outcome of a payee's call goes to whoever names the payee and the hold. A payer's key is treated the same with a hold and without.

## Cost

A payee must name the hold to learn its call's outcome. A payer whose unused key a payee has also used hears 409, even with the hold. Its key is cancelled all the same, which a resend shows.

## Tests

`test_an_unsent_refund_never_gets_the_outcome_of_a_capture_with_its_key`

`test_a_payees_paid_key_is_never_called_cancelled`, which used to expect both wrong answers
