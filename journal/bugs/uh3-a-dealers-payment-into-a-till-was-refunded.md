# UH3. A dealer's payment into a till could be refunded

## How it showed

**Found by** an independent check of the promises. The dealer's statement shows an exchange as a payment into a till. Its refund was `credited` while another exchange had money in that till. That money was the dealer's own, so the customer paid nothing back.

## Cause

A teller's payments into and out of a till have only plain steps, and so passed for a caller's transfers.

## Fix

A plain payment with the digest of an exchange, an update or a leftover is `not_refundable` if one of its parties is a till. Only such a payment costs a read of the two accounts.

## Test

`test_an_exchange_debits_both_sides_or_neither`.
