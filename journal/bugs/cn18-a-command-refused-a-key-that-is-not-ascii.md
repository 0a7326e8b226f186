# CN18. A command refused a key that is not ASCII

## How it showed

**Found by** an independent test of clients. `März-17` could not be sent.

## Cause

The header was made from a string.

## Fix

It is made from bytes.

## Tests

`only_a_hold_that_is_released_leaves_its_reference_unpaid`.
