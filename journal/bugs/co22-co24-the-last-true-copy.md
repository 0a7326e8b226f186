# CO22, CO24. Past the limit, a true copy can be overwritten when it returns

## How it showed

**Found by** whom is not recorded.

With three damaged seats, a committee can go on from a log that lacks committed entries. A member that held them returned, and was overwritten like any follower
with a stray tail. Even one that refused the leader's entries went on to install its checkpoint (CO24).

## Cause

Raft takes the leader's log for the truth. And a member that has restarted does not know that its newest entries have committed (CO22).

## What was tried

A member refuses entries that differ from its log where it knows that to have committed: in this boot, in its checkpoint, or before its last seating.
A committee that has halted overwrites nobody ([CO2](co2-an-old-log-excuses-the-last-copy.md)). Two more fixes were built:

- **Each write to the log names the newest entry that is known to have committed.** That takes no further sync, and covers the main shard too.
- **A leader that sends a member for a checkpoint shows its *lineage*:** the committed entries on either side of each change of term. Terms never fall along a log, so
  that fixes the term of every entry which the checkpoint replaces. A member whose newest committed entry does not fit refuses, which mends CO24. The lineage is written to the
  file `lineage` ahead of each checkpoint, and a member that fetches a checkpoint takes its leader's, as far as a second seat shows the same. It replaces the memory of which leader was refused ([CO40](co40-a-forgotten-refusal.md)).

**This bug is open** for the entries that committed after the member's last write, **and there it cannot be mended.** In one run A writes an entry, B and C do too, the client is
answered, and all power fails before A writes again. B and C go back. In the other run B and C never got the entry. A's disk and every later message are the same in both, and
in the second, which has no damage at all, A must give the entry up. A further write before the answer would only pose the same question about that write.

A lineage also has limits, and a checkpoint is taken where it shows nothing. It holds the last 128 changes of term. It has a gap if the file is damaged, or after a member has been
rebuilt for a false entry. It rests on each term having one leader, even past the limit ([CO42](co42-one-term-used-twice.md)).

The argument holds for the log, but not for the bytes. A member [saves each tail that it gives up](../decisions/097-overwritten-entries.md), and `kedge last-resort compare` lists the orders in the last 32.

## Cost

- 16 bytes in each record of the log, at most 4 KiB in each notice that a checkpoint is needed, and a small file that is synced with the first checkpoint of a term.
- More members refuse a committee that has gone on without their entries. Each raises an alarm, and takes no part until it is given an empty disk.
- A leader's word on what has committed now outlasts a restart. So a leader that lies about that can leave a member
  refusing honest leaders, with that alarm, until it is given an empty disk ([CO43](co43-a-false-commit-outlasts-the-liar.md)).

## Tests

- `three_old_disks_do_not_overwrite_the_other_two`, `a_member_that_has_refused_a_leaders_entries_does_not_take_its_checkpoint`
- `a_restarted_member_keeps_what_its_application_recalls_as_committed`, `a_restarted_member_of_a_shard_keeps_the_entries_that_it_has_noted_as_checked`
- `a_restarted_member_keeps_what_had_committed_by_its_last_write`, `a_start_finds_what_the_last_write_gave_as_committed`
- `a_member_refuses_a_checkpoint_that_replaces_what_it_knows_to_have_committed`, `a_leader_that_has_restarted_or_begun_from_a_checkpoint_shows_what_that_replaces`
- `a_member_of_any_committee_keeps_its_committed_entries_from_a_later_checkpoint`, in the simulator
- `an_overwritten_tail_is_listed_once_and_outlasts_its_segment`, `after_a_loss_of_power_the_tail_is_in_the_log_or_saved`
- Expected to fail: `a_restarted_member_keeps_its_newest_committed_entry_from_a_leader_that_lacks_it`

## Review

An independent review read the two fixes above for a way to make honest members refuse, within the limit, and found none. A recorded position counts only if the log holds it, so a torn write
shows less and nothing false. Each position in a lineage is a fact by itself, so a file that is old, cut, missing, or ahead of its checkpoint also only shows less. A file that cannot be read
stops that member's start, as other notes do. The review found that a foreign file was believed ([CO44](co44-a-foreign-lineage.md)), and played the two lies of CO43.

The next two reviews came before those fixes.

An independent review read the argument, and **it stands only for the newest entries.** The review saw a restarted member give up twenty payments that it had long known to
have committed, and added the use of the note. It named two fixes to try: a commit index in each write to the log, which needs no further sync and would cover the main shard,
and having a checkpoint show the terms that it replaces. The review also found that one false message set off the mend of CO24 ([CO37](co37-a-false-append-blocks-a-checkpoint.md)).

A second review read the use of the note: it covers only committed entries, and counts only if the log holds its last. That review also ran every random schedule with each
restarted member recalling all the committed entries on its disk, old disks included. No seed of 3,000 lost an entry or stalled.
