# CO10. Naming two dead machines lost a payment to one flipped bit

## How it showed

**Found by** an independent review of 38db579.

A payment was on A, B and C. All power was lost, A and B stayed dead, and one bit of C's log flipped. The operator named A and B, as `kedge status` advised.
The shard came back healthy, with no alarm, and denied the payment.

## Cause

The word allowed two seats to be named or empty. An old or shortened log does not show, so two named seats left no room for one.

## Fix

The word does without only one seat that is not excused ([rule 9](../../docs/internals/rejoining.md#the-rules)). Two take `kedge last-resort start`, which says what it risks.

## Cost

Availability. If two machines of a committee die in one power cut, such as a zone of two seats, it waits for one of them, even empty, or for the last resort.
So it does if two machines were replaced, and power failed before a leader had seated either.

## Tests

- `naming_two_seats_beside_a_disk_with_a_flipped_bit_loses_no_payment`, `random_faults_break_no_promise_when_too_many_seats_are_named`
- The tests that named two seats now demand that the committee refuses and says whom it waits for, and then follow each way out:
  `every_committee_comes_back_without_a_machine_that_died_in_a_power_cut`, `a_committee_that_waits_for_two_dead_machines_goes_on_by_itself_when_they_return`,
  `the_last_resort_brings_back_a_committee_without_two_dead_machines` and `random_faults_break_no_promise_when_dead_machines_are_named`.
- `three_go_on_from_the_only_copy_and_the_named_may_wake_with_entries_of_their_own` named two seats. Its story and its demands are now those of `the_last_resort_goes_on_from_the_only_copy_and_the_dead_may_wake_with_entries_of_their_own`,
  beside `three_that_wait_for_two_go_on_by_themselves_when_both_return` and `three_that_wait_for_two_go_on_when_one_returns_even_empty_and_the_other_is_named`.
- `every_committee_comes_back_without_the_machines_that_died_in_a_power_cut` became `come_back_from_a_power_cut`, which plays its story with each way out.

## Review

An independent review compared each test that named two seats with its earlier form. Each keeps its seeds and limits, and demands the refusal before any way out.
It ran the three schedules that name two or more seats on 30,000 fresh seeds each, and none failed.
