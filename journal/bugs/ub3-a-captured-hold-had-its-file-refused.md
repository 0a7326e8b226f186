# UB3. A line that a captured hold had paid got its whole file refused

## How it showed

**Found by** an independent test of clients and connectors. A hold of 50 for account 7 was captured whole. A payout file with that payee, amount and reference exited 1, and its other lines stayed unpaid.

## Cause

The line was compared with the payment into the hold, whose payee is the hold's own account. The capture pays the true payee, and has no reference unless it is given one.

## Fix

A leg of a capture counts under its hold's reference, until it comes back. A line with that leg's payee and amount is paid already. One with other terms is still refused, and so is one whose hold is open, since its payee has nothing yet. It costs one lookup for each such leg.

## Tests

`a_capture_pays_the_line_of_its_hold_only_on_its_own_terms`. `only_a_hold_that_is_released_leaves_its_reference_unpaid` expected the refusal. It now expects the line to be reported as paid earlier, and checks the payee's balance.
