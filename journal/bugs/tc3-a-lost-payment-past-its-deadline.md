# TC3. The steps after a restore left a payment with a deadline unpaid

## How it showed

**Found by** an independent test.

A keyed payment was credited after the backup. The manual let only a resend make it again, and the resend was declined as `expired`.

## Cause

The manual took every resend to succeed. The ledger was right to decline it.

## Fix

The manual has the deadline left out of a request that had been carried out. It also says what to do with a resend that is declined for another reason, and with captures and refunds, whose ids are void.

## Cost

None. This changes no code.

## Tests

`a_lost_payment_whose_deadline_has_passed_is_made_again` follows the manual, and leaves the payee unpaid without its rule.
