# ZE16, ZK5, SU5, OU3, ZK2. An unpaid bill was called paid

## How it showed

**Found by** a review of the code, and three testers.

An entry released a bill's hold, and paid something else. A payout file then called the bill paid, and exited 0. Python's `transfer_for` did the same for a hold that was extended and released.

## Cause

Both took the record after a hold's release for its capture.

## Fix

Both [ask the ledger](../decisions/815-one-account-of-each-leg.md). `transfer_for` now gives the capture's own leg, and raises while the hold is open. It also counts the debits of entries that travel, which it took for pruned orders.

## Cost

Each needs the blocks in which such a hold changed, so it fails while those are in a store that is down.

## Tests

`the_payment_after_a_release_in_an_entry_is_no_capture`

`test_a_hold_that_has_changed_pays_its_bill_only_by_a_capture`

`test_a_bill_and_a_payout_line_are_paid_just_if_their_hold_was_captured`
