# CO22, CO24. Past the limit, a true copy can be overwritten when it returns

## How it showed

With three damaged seats, a committee can go on from a log that lacks committed entries. A member that held them returned, and was overwritten like any follower
with a stray tail. Even one that refused the leader's entries went on to install its checkpoint (CO24).

## Cause

Raft takes the leader's log for the truth. And a member that has restarted does not know that its newest entries have committed (CO22).

## What was tried

A member now refuses entries that differ from its log where it knows that to have committed: in this boot, in its checkpoint, or before its last seating.
A shard's member also goes by its note of how far it has checked its log, which is behind by at most about a second and 16 entries, unless its disk is nearly full.
It then refuses that leader's checkpoint too, which mends CO24. A committee that has halted overwrites nobody ([CO2](bug-co2-an-old-log-excuses-the-last-copy.md)).

**CO22 is open, and cannot be mended in full.** A member's disk is the same whether or not its newest entry went on to commit, and if it did not, the member must give
it up. The main shard keeps no such note, so there the gap is one checkpoint's interval.
A leader that has compacted past all that the member knows to have committed shows nothing that differs, and its checkpoint is taken.

## Cost

None within the limit.

## Tests

- `three_old_disks_do_not_overwrite_the_other_two`, `a_member_that_has_refused_a_leaders_entries_does_not_take_its_checkpoint`
- `a_restarted_member_keeps_what_its_application_recalls_as_committed`, `a_restarted_member_of_a_shard_keeps_the_entries_that_it_has_noted_as_checked`
- Expected to fail: `a_restarted_member_keeps_its_newest_committed_entry_from_a_leader_that_lacks_it`

## Review

An independent review read the argument, and **it stands only for the newest entries.** The review saw a restarted member give up twenty payments that it had long known to
have committed, and added the use of the note. Two fixes are left to try: a commit index in each write to the log, which needs no further sync and would cover the main shard,
and having a checkpoint show the terms that it replaces. The review also found that one false message set off the mend of CO24 ([CO37](bug-co37-a-false-append-blocks-a-checkpoint.md)).

A second review read the use of the note: it covers only committed entries, and counts only if the log holds its last. That review also ran every random schedule with each
restarted member recalling all the committed entries on its disk, old disks included. No seed of 3,000 lost an entry or stalled.
