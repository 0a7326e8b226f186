# CO1. Vouching, as the runbook advised it, lost a payment to one flipped bit

## How it showed

**Found by** an independent review of 38db579.

A payment was on A, B and C. All power was lost, A stayed dead, and one bit of C's log flipped. No disk had been restored, swapped or repaired, so the operator
ran `kedge vouch` for C, D and E. They elected a leader and overwrote B, which was running and had the payment. No alarm was raised.

## Cause

Vouching took a member's own log as its floor, and ignored better answers that it already had. No operator can know that a disk has forgotten nothing:
a flipped bit in the last record looks like a torn write.

## Fix

`kedge vouch` is deleted. `kedge switched-off` does without one dead machine, and `kedge last-resort start` without more. Both take the best log of all that run.

## Cost

A command, a request and the counter `vouches` are gone. A machine that speaks, and yet cannot answer a roll call, must be stopped before it is named.

## Tests

- `the_last_resort_beside_a_disk_with_a_flipped_bit_loses_no_payment`
- `four_members_wait_for_the_one_that_set_their_floor_until_it_is_named` replaces `four_members_wait_for_the_one_that_set_their_floor_until_they_are_vouched_for`.
  `one_dead_and_two_restarted_stop_a_shard_until_the_operator_names_the_dead_one` replaces `one_dead_and_two_restarted_stop_a_shard_until_the_operator_vouches_for_a_disk`.
  In each, only the operator's command changed.
- The simulator's fault `switched_off` takes the place of vouching in its storms. It also names machines that are only cut off, beside old and empty disks.
- `status_answers_when_a_shard_is_down_and_the_operator_can_vouch_for_a_disk` is now `status_answers_when_a_shard_is_down_and_the_operator_has_a_last_resort`. It has the same steps, and the new command must succeed.

## Review

An independent review read every path to a floor, and found none that takes a member's own log alone. The storms that drew vouching now draw `switched_off`.
