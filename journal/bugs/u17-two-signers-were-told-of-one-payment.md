# U17. Two signers were told of one payment

## How it showed

**Found by** a review of the journal and the known issues. Both heard `credited`.

## Cause

Identical unsalted orders are one order.

## Fix

Python salts a single transfer with no reference. Signing one again now raises `Lookalike`. Orders with equal references, and those sent over HTTP, are as before.

## Tests

`test_two_signers_of_a_transfer_with_no_reference_are_not_both_told_that_they_paid`.
