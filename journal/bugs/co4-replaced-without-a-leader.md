# CO4. A machine that was replaced without a leader woke, and a payment was lost

## How it showed

**Found by** an independent review of 38db579.

E was suspended, and C and D were down, so there was no leader. `kedge replace --old-machine-is-off` gave the new E the old one's generation. C, D and the new E
acknowledged a payment, and lost power. The old E woke, and with A and B elected a leader that denied the payment.

## Cause

A generation rises only through the log, and so only with a leader. Without one, an ordinary command made a twin.

## Fix

`kedge replace` needs a leader, and always gives a later generation. A committee without one first gets it back with `kedge switched-off`.
The old behaviour remains as `kedge last-resort stand-in`, for a dead machine that was one of only three active seats.

Generations outside the log were tried in a prototype, and dropped: they are a second membership protocol, on disks that forget.

## Cost

One more step after a power cut. A stand-in is still a twin of the old machine, and [no rule can mend that](co21-clones.md).

## Tests

- `a_machine_that_was_replaced_without_a_leader_loses_no_entry_when_it_wakes` plays the new order of steps in the committee.
- The command's refusal is checked by `without_a_leader_only_a_stand_in_takes_over_the_generation_that_the_log_names`.
  It was `without_a_leader_a_new_machine_takes_over_the_generation_that_the_log_names`, and has all of its steps, with the stand-in in place of `kedge replace`.

## Review

An independent review read the committee's side, and ran the schedules in which replaced machines wake on fresh seeds. It found no fault.
