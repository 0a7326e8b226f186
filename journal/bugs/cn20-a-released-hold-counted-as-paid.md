# CN20, MO13. A released hold counted as paid

## How it showed

**Found by** an independent test of clients. A payout file was refused, and `transfer_for` gave the hold.

## Cause

A hold is a payment in the statement.

## Fix

A hold that comes back with no capture is forgotten.

## Tests

`only_a_hold_that_is_released_leaves_its_reference_unpaid`.
