# CN19. A freeze ended payments of bills

## How it showed

**Found by** an independent test of clients. `transfer_for` raised `NotKept` for good.

## Cause

It read a statement that hides such declines.

## Fix

It reads the whole statement.

## Tests

`test_a_bill_can_be_paid_after_a_freeze_has_declined_it`.
