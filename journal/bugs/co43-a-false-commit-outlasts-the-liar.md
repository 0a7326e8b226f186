# CO43. A false commit or lineage outlasts the liar

**This bug is open** for a false commit. A false lineage no longer outlasts the liar.

## How it showed

**Found by** an independent review of [CO22](co22-co24-the-last-true-copy.md).

An independent review of [CO22](co22-co24-the-last-true-copy.md) played two lies.

- A leader told one follower that an entry had committed, which no other seat held, and was switched off. That follower refused the next leader, and a restart no longer mended it.
- A leader sent a follower for a true checkpoint, with a false lineage. That follower later led, and showed the lineage to a member that had fallen behind, which refused it.

Each such member raises the alarm of rule 12, and takes no part. A liar that does this to enough members stops its committee.

## Cause

Rule 12 keeps what a member was told had committed, now across a restart too. The word of a leader is all that it has for that, and was all that it had for a lineage.

## Fix

A member that is sent for a checkpoint asks its other colleagues for their lineages. Of its leader's, it keeps only the positions that a second seat shows too, or that it knew itself.
However long one liar speaks, each position in an honest member's lineage was then handed out by some honest member, since one of two seats is honest. It is true, unless that member was told of a false commit.
A liar can still show a false lineage itself, but that is refused only while it leads.

A member that was told of a false commit also refuses its vote to a log that beats its own and ends before that commit. If the others needed that vote, no leader came to contradict it, and it raised no alarm.
It now raises one once it has refused for five election timeouts, 3.5 s by default, and knows no leader. `kedge last-resort compare` lists the orders that emptying its disk leaves undone.

## What was tried

It was first argued that neither lie could be mended, because the member cannot tell. A second reading found that **wrong for the lineage.** The member that refuses cannot tell, but the one that passed the lie on could have asked.
To pass no lineage on would also have ended it, but a leader that began from a checkpoint would then overwrite a true copy ([CO24](co22-co24-the-last-true-copy.md)).

**For a false commit the argument stands,** in a narrower form. In one run an entry commits on A, B and M, and M writes that down. All power fails. A stays off, B goes back to an older disk, and B, C and D go on by the
last resort, without M. In the other run A lies to M, no other seat gets the entry, and the same power cut and start follow. M then returns. All disks but A's are the
same in both runs, and so is every later message. To give way in the second is to overwrite the last true copy in the first. These ways round it were weighed, and none was built:

- **Hearing all other seats** shows only that none of them has the entry, which is so in both runs. A's word counts for nothing in the second.
- **The shard's own evidence** is the same in both, since the entry was not final. If it had been, the others would have halted.
- **Boots do not part the runs,** unless one trusts that a running member forgets nothing. In the run of the expected failure no colleague restarts. Here is its twin, in which nobody lies. The entry commits on A, B and C.
  A sends it to M, with word of the commit, and that message is the liar's byte for byte. A dies, and B and C go back to snapshots of their memory ([CO15](co15-a-snapshot-of-memory.md)). Every seat but A has now seen
  the same in both runs, and M has the last true copy. Such snapshots are outside the assumed faults, but so is the lie, and M cannot tell which of the two has happened.
- **Giving way would hide a wrong answer, even if the lie were certain.** M has executed the entry, and may have acknowledged its payments. Its disk does not say whether it did. The expected failure asks M to give way
  with no alarm, which would take back an honest member's acknowledgement in silence. So it must not pass.
- **Moving the log aside, and going on empty,** would overwrite nothing. But one false append raises the same alarm, so a liar could then empty three members, and lose payments where it now only stalls.

Only signed acknowledgements with every commit would part all runs. That would make Raft a protocol for liars, as [CO23](va3-co23-a-false-seating.md) would need.
The lie is outside [the faults that are assumed](../../docs/concepts/guarantees.md#the-faults-that-are-assumed), a member that refuses keeps its entries, and [an empty disk mends it](../../docs/operating/disasters.md#a-leader-has-lied).

## Cost

While a member waits for a checkpoint, three colleagues each send it up to 4 KiB at every heartbeat. If none of them has answered when the checkpoint has arrived, its lineage has a gap, which only shows less.

The alarm for a vote can show with no lie and no old disk, if a committee has no leader for that long: a member with a stale entry of a later term may ask for votes. It ends with the election.

## Tests

- `a_false_lineage_is_not_passed_on_to_a_member_that_never_heard_the_liar`. The test that an empty disk mends such a member is gone, since there is nothing to mend.
- `a_leader_that_has_restarted_or_begun_from_a_checkpoint_shows_what_that_replaces` shows that a true lineage is still passed on
- `an_empty_disk_mends_a_member_that_was_told_of_a_false_commit`
- `a_member_that_was_told_of_a_false_commit_raises_an_alarm_when_it_refuses_its_vote`
- `a_refused_vote_raises_no_alarm_in_the_time_that_an_election_takes`
- `a_false_commit_is_byte_for_byte_a_true_one_that_two_running_members_have_forgotten` checks the twin of the expected failure
- Expected to fail: `a_false_commit_does_not_keep_a_restarted_member_from_its_next_leader`, and for the loss `what_a_member_was_told_had_committed_outlasts_its_repair`

## Review

An independent review found no way for one liar to get a position into a lineage, short of a false commit, and saw the test fail without the fix. It agrees that no rule can mend every false commit.
That does not cover the run of the expected failure, in which the colleagues have not restarted. The refusal to vote of [CO42](co42-one-term-used-twice.md) adds no lasting harm, since a member that
was lied to would take no entries from the winner either. The runbook now says that an empty disk leaves that member's acknowledgements undone.
That review came before the twin run and the alarm for a vote.

A second found that the alarm for a vote came at the first refusal, and `KedgeAlarm` pages at once. No honest schedule among the committee's tests had such a refusal, but one can, so the alarm now waits out an election.
It agrees that the twin looks the same to M, though the test compares only the one message. **The twin shows a choice, and no impossibility:** no promise holds after a snapshot of memory, so M could trust three colleagues that have not
restarted, set its log aside, and keep an alarm. That would only spare the operator one step, in some runs. It would bring no payment back, since the others may have used the same nonces, and it would add a way to erase a log. It was not built.
