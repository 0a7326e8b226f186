# CO2. Two old disks and a true `kedge switched-off` lost a payment

## How it showed

**Found by** an independent review of 38db579.

E was excused and later readmitted. A died and was excused, and a payment was acknowledged on B, C and E. After a power cut B and C had disks from when E was
excused, and E was slow to boot. `kedge status` advised naming A. The shard then denied the payment, with only two seats damaged.
If the payment was final, the shard halted, but its leader went on replicating, and overwrote the last copy when E started.

## Cause

A roll call on the operator's word skipped the named seats, and also those that the best log *so far* excused. That log can be old, and only the named seat
could have said so. And halting stopped a member from serving, but Raft knew nothing of it.

## Fix

On the word, every seat must have answered or be named, excused or not ([rule 9](../../docs/internals/rejoining.md#the-rules)).

A halted member does not stand, and says in every message that it has halted. Its followers drop any entries or checkpoint that would take an entry out of
their logs (rule 12). Having it send nothing was tried first, but a colleague that only lagged then never got far enough to halt too.

A member that finds its note of a missing anchor is halted from the moment that
it starts. Before, it first helped to elect a leader, which could overwrite a true copy that had started beside it.

## Cost

One byte in each message between members. The operator must name dead excused seats too. A committee whose members have all halted and restarted elects nobody, so a main shard that restarts as a whole waits for it.

## Tests

- `two_old_disks_and_a_named_seat_that_was_excused_lose_no_entry`, `random_faults_break_no_promise_when_excused_seats_are_named`
- `a_halted_committee_leaves_the_last_true_copy_alone`, `a_halted_leader_still_extends_a_log_that_only_lags`, `a_leader_that_alone_is_halted_can_hand_over`
- `a_halted_shard_does_not_overwrite_the_last_copy_of_a_final_payment`

## Review

An independent review ran the random schedules that name excused seats on 30,000 fresh seeds, and lost no entry. It broke the halting: a leader that had
not halted overwrote the last copy although its followers had ([CO38](co38-a-leader-that-has-not-halted.md)).
