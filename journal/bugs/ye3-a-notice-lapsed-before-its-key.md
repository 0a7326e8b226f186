# YE3. A notice lapsed before its key

## How it showed

**Found by** a tester.

A shop settled every customer under one key. One key window after the first two calls, a later capture that had paid was called `cancelled` under the payee, so the shop would charge again.

## Cause

A notice is a key. Later calls replayed the first calls' notices, which lapsed first.

## Fix

A call that finds its notice there [writes it again](../decisions/840-a-notice-is-renewed.md), so the notice lasts for a window from that call.

## Cost

The third and later calls with one key make two more questions and one more request, and wait for one more finality. So does the resend of a call that had left its notice and not run. A key that serves one call costs no more.

## Tests

- `test_a_payees_paid_key_is_not_called_cancelled_a_window_after_its_first_use`
- `test_many_calls_with_one_key_renew_its_notice_side_by_side`
