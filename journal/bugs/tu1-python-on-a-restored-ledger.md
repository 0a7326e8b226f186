# TU1. Python could not wait for finality on a restored ledger

## How it showed

**Found by** an independent test of the fixes.

Every `wallet.pay`, `submit` and `cancel` raised with the reason `other_ledger`, though the payment was made.

## Cause

The fix of CN28 reads a record again from its feed, with the record's bare place as the cursor. A restored ledger takes only marked cursors.

## Fix

The client adds the mark that the first release gave out, which is the start of the ledger's id. Every list still takes that.

## Tests

- `test_a_restored_ledger_is_asked_about_finality_with_a_cursor_that_it_takes`
