# TL4. A hold whose capture came back counted as paid

## How it showed

**Found by** an independent test of clients.

The payee was closed, so the capture was returned. `transfer_for` and `submit` then said `credited` while the payee had nothing, and `kedge pay --file` refused the line for good.

## Cause

Both kept a hold as its bill's payment once a debit followed its release, and did not look at what became of that debit.

## Fix

Both follow each leg of the capture. The reference is unpaid again once the last has come back.

## Tests

- `a_capture_has_paid_until_its_last_leg_has_come_back`
- `test_a_hold_whose_capture_came_back_leaves_its_reference_unpaid`
