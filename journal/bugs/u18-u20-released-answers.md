# U18, U20. A 200 need not mean paid, and a bare cursor names no account

## How it showed

**Found by** an independent reading of the journal. **Both are open.**

A teller answers 200 for a payment that came back, and a node does before the stage in `wait_for` (U18). A statement takes another account's cursor if it has no mark (U20).

## Cause

Both are documented behaviour of 249b0461, on which its callers rely.

## Fix

None was built. Another status would have those callers take a debited payment for unknown or refused. A bare place, or a cursor of 9ce1192c, holds nothing about its account, so a wrong one can be refused only with all the right ones, which must stay valid.

## Tests

`a_payment_that_came_back_is_no_success` and `a_statement_refuses_another_accounts_cursor_that_has_no_mark` are expected to fail.
