# CN20, MO13. A released hold counted as paid

## How it showed

**Found by** an independent test of clients. A payout file was refused, and `transfer_for` gave the hold.

## Cause

A hold is a payment in the statement.

## Fix

A hold that comes back with no capture is forgotten. At first a capture was known by its time. An independent test of that fix (TE2) showed that separate requests share times, so it is now known by its place: it pays in the very next record.

## Tests

`only_a_hold_that_is_released_leaves_its_reference_unpaid`, `test_a_payment_in_the_moment_of_a_release_is_no_capture`.
