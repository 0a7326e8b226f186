# U18, U20. A 200 need not mean paid, and a bare cursor names no account

## How it showed

**Found by** an independent reading of the journal. Both are fixed.

A teller answered 200 for a payment that came back, and a node did before the stage in `wait_for` (U18). A statement took another account's cursor if it had no mark (U20).

## Cause

Both were documented behaviour of 249b0461, and were kept for its callers.

## Fix

A write gets 200 only if its money has got as far as its caller asked ([decision 450](../decisions/450-a-status-says-where-the-money-is.md)). A cursor fits only its own account ([decision 472](../decisions/472-a-cursor-names-its-selection.md)).

## A wrong guess

Both were once called impossible to fix, since a caller that follows the released manual and one that is misled send the same bytes. That shows only that the fix must change what the manual promised.

## Tests

`test_no_write_to_a_closed_account_succeeds_on_any_shard`

`test_a_call_succeeds_only_if_its_money_got_as_far_as_it_asked`

`a_statement_takes_no_cursor_that_could_be_another_accounts`
