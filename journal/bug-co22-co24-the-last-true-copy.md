# CO22, CO24. Past the limit, a true copy can be overwritten when it returns

## How it showed

With three damaged seats, a committee can go on from a log that lacks committed entries. A member that held them returned, and was overwritten like any follower
with a stray tail. Even one that refused the leader's entries went on to install its checkpoint (CO24).

## Cause

Raft takes the leader's log for the truth. And a member that has restarted does not know that its newest entries have committed (CO22).

## What was tried

A member now refuses entries that differ from its log where it knows that to have committed: in this boot, in its checkpoint, or before its last seating.
It then refuses that leader's checkpoint too, which mends CO24. A committee that has halted overwrites nobody ([CO2](bug-co2-an-old-log-excuses-the-last-copy.md)).

**CO22 is open, and cannot be mended in full.** A member's disk is the same whether or not its newest entry went on to commit, and if it did not, the member must give
it up. Writing the commit index to disk would narrow the gap from one checkpoint's interval to the last few entries, and has not been built.
A leader that has already compacted past the point where the logs differ shows no entries at all, and its checkpoint is taken.

## Cost

None within the limit.

## Tests

- `three_old_disks_do_not_overwrite_the_other_two`, `a_member_that_has_refused_a_leaders_entries_does_not_take_its_checkpoint`
- Expected to fail: `a_restarted_member_keeps_its_newest_committed_entry_from_a_leader_that_lacks_it`

## Review

An independent review read the argument, and **it stands only for the last few entries.** An entry that was known to have committed before a later write could be
recorded as such with that write, at no further sync. That would protect every payment but the last few, and has yet to be tried. The review also found that one false
message set off the mend of CO24 ([CO37](bug-co37-a-false-append-blocks-a-checkpoint.md)).
