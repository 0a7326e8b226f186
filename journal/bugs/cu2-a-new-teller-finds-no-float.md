# CU2. A teller that had just started said that a float did not exist

## How it showed

**Found by** the keyed check, once, under faults.

A change of limit in pounds got 409 `cannot_fund`, 140 ms after its teller had started. Two main members were paused.

## Cause

The teller had no roster yet. It reads one if it lacks the currency's code, but a currency that it has not heard of has the code `?`, so that a declined request can be shown. It looked for `float:?`. The same went for a currency that was added in the last five seconds.

## Fix

Only a currency that is in the roster has a lender. The teller reads the roster, and answers 503 if it cannot.

## Cost

None.

## Tests

`a_teller_that_has_not_heard_of_a_currency_names_no_lender_for_it` and `test_a_teller_lends_in_a_currency_that_was_added_a_moment_ago`
