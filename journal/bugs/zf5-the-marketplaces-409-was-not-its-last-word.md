# ZF5. The example marketplace's 409 was not its last word

## How it showed

**Found by** a tester who followed another's lead.

A shipment and a credit line each got 409. A late copy of each was then carried out.

## Cause

A refusal leaves its key free. The fix for CN14 cancelled the key only for an order, and any other refusal still became a 409.

## Fix

Every write with a key from the request cancels that key when it is refused. A refusal by itself no longer gives 409, so a write that somebody adds without this gets 503.

## Cost

A shipment that was refused cannot be tried again. Its order can still be cancelled.

## Tests

- `test_a_shipment_or_a_credit_line_that_was_refused_is_not_made_by_a_late_copy`
