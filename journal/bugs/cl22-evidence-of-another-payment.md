# CL22. `kedge evidence payment` accepted another payment's evidence

## How it showed

**Found by** an independent review of 38db579.

1/1 was declined. One member answered for it with the record of 1/0, and the command exited 0 with `ok: sent 1/0`. The same worked with `--arrival` for a payment that was returned.

## Cause

The command checked that the evidence was for the place that a member had named, and not that it was for the order.

## Fix

The claim of the departure, and that of the arrival, must name the order that was asked for. Whether it was sent is read from the evidence.

## Cost

`--arrival` also fetches the evidence of the departure.

## Tests

- `evidence_is_of_the_payment_that_was_asked_for`
- `evidence_of_an_arrival_is_of_the_money_that_left`

## Review

An independent review found that one member could still deny the record, which is [CL27](cl27-one-member-denies.md). Both tests now demand the true evidence, where an error used to pass.
