# U18, U20. A 200 need not mean paid, and a bare cursor names no account

## How it showed

**Found by** an independent reading of the journal. **U18 is open, and so is U20 at nodes.**

A teller answers 200 for a payment that came back, and a node does before the stage in `wait_for` (U18). A statement took another account's cursor if it had no mark (U20).

## Cause

Both are documented behaviour of 249b0461, on which its callers rely.

## Fix

A teller now takes only a cursor with its account's mark, or the beginning. No teller ever gave another, and its manual allows none.

## What cannot be fixed

**U20 at a node.** Account 1 pays account 2, and both statements have the same place after that line. One caller read it from account 1's page, and may go on from it, as the manual says. Another read it from account 2's, and sends it for account 1 by mistake. The two calls are the same bytes at the same ledger. The test asserts that.

**U18.** One caller follows the released table, in which 200 `returned` says that the key is used, and every status but 200 and 402 carries a problem. Another takes any 200 for paid. They send the same bytes, and the first must get 200 while the second must not. A header that asks for other statuses would help only a caller who knew already. The same holds for a node's early 200.

## Tests

`a_statement_takes_no_cursor_that_could_be_another_accounts`

`a_payment_that_came_back_is_no_success` and `a_node_refuses_another_accounts_cursor_that_has_no_mark` are expected to fail.
