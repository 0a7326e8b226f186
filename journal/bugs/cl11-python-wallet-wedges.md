# CL11. The Python wallet refused every payment from some point on

## How it showed

**Found by** an independent review of 38db579.

A payment of 0 met one broken connection, and so was unknown. Every later payment, of any amount, raised `Refused` with the reason `zero_amount`.

## Cause

The wallet sees an unknown payment through before it makes the next, and no node ever takes a payment of 0.

## Fix

It refuses 0 before it signs, as the Rust wallet does. The other refusals for good, such as a wrong key, would stop all its payments anyway.

## Cost

None.

## Tests

`test_a_wallet_goes_on_after_an_unknown_payment_that_no_node_will_ever_take`

## Review

An independent review read the fix, and found nothing.
