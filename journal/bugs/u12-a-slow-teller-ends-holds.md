# U12. A teller with a slow clock made holds that had already expired

## How it showed

**Found by** an independent reading of the code and the journal, and then reproduced.

A hold of a week was `expired` after 4 s, and its capture was declined. In a record with wrong clocks, reads about a past time were refused as being in the future.

## Cause

A hold's end, and the test for the future, came from one machine's clock. The leader's part of this bug is in [U11](u11-a-slow-leader-changes-a-closed-period.md).

## Fix

A member's status has its committee's time. `Client::time` is the median of the own clock and two members' word. A lifetime in the step itself was considered, but it would leave a ledger open to this until level 4.

## Cost

One status call every five seconds for each teller. Clocks within 100 ms count as agreeing.

## Tests

`a_hold_lasts_as_long_as_was_asked_and_the_past_is_not_called_the_future`
