# CO36, CO39. Some wiped disks did not stop a committee

## How it showed

**Found by** an independent review of [CO14](co14-co19-three-empty-folders.md).

A payment was on A, B and C, which then lost their checkpoints. Their logs no longer reached back to anything, so each dropped its log as it started.
The shard went on from D and E, which lagged, and denied the payment with no alarm (CO36).

A wiped member learned the term from its roll call, and then the other four were wiped too. The five began a new log, with no `kedge bootstrap` (CO39).

An independent review of [rule 8](../../docs/internals/rejoining.md#the-rules) found both. They are past the limit of two damaged seats, but the members could see that.

## Cause

A dropped log kept its ballot, so the disk did not count as wiped. And three wiped disks stopped a roll call only if some log was left.

## Fix

When the store finds that its log begins after the checkpoint, which only damage can bring about, the write that drops the log also marks the disk as wiped.

Three wiped disks now stop a roll call if any answer knows a term. A new committee is not held up, because three members take their marks off before the first election.

## Cost

Three members that lose their checkpoints at once need a true disk or the last resort, even if the other two had every entry.
A log that is only cut short still looks like an old one.

## Tests

- `three_members_that_have_lost_their_checkpoints_do_not_go_on_from_two_that_lag`
- `a_base_that_the_log_does_not_hold_resets_it_and_only_a_lost_start_marks_it_as_wiped`
- `five_wiped_disks_do_not_start_again_from_nothing_because_one_knows_a_term`

The test of a reset log was `a_base_that_the_log_does_not_hold_resets_it_and_keeps_the_ballot`. It has the same three cases, and now demands that a lost start forgets its vote.

## Review

An independent review read both fixes, and found no fault. A torn write or a power cut cannot set the mark, since a checkpoint is written before the log is cut or reset.
A power cut during a bootstrap cannot leave a term beside three wiped disks, since a pre-vote waits for the write that takes the mark off.
