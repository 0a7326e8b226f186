# CO43. A false commit or lineage outlasts the liar

**This bug is open.**

## How it showed

An independent review of [CO22](bug-co22-co24-the-last-true-copy.md) played two lies.

- A leader told one follower that an entry had committed, which no other seat held, and was switched off. That follower refused the next leader, and a restart no longer mended it.
- A leader sent a follower for a true checkpoint, with a false lineage. That follower later led, and showed the lineage to a member that had fallen behind, which refused it.

Each such member raises the alarm of rule 12, and takes no part. A liar that does this to enough members stops its committee.

## Cause

Rule 12 keeps what a member was told had committed, now across a restart too. The word of a leader is all that it has for that, and for a lineage.

## What was tried

No fix was built, because **the member cannot tell.** In one run the entry did commit, and three disks then went back. In the other the leader lied. The member's disk and every
later message are the same in both, so to give way in the second is to overwrite the last true copy in the first. The same goes for a lineage that is at odds with its log.
Both runs are outside [the faults that are assumed](../docs/guarantees.md#the-faults-that-are-assumed), and a member that refuses loses nothing.

Only evidence would part them: signed acknowledgements with every commit, and a lineage that the anchored header vouches for. Those would make Raft a protocol for liars, as [CO23](bug-va3-co23-a-false-seating.md) would need.

An empty disk mends the member. A false lineage stays with those who have taken it, but it misleads only a member whose log ends within it.

## Tests

- Expected to fail: `a_false_commit_does_not_keep_a_restarted_member_from_its_next_leader`, `a_false_lineage_is_not_passed_on_to_a_member_that_never_heard_the_liar`
- `an_empty_disk_mends_a_member_that_was_told_of_a_false_commit`, `an_empty_disk_mends_a_member_that_is_shown_a_false_lineage`
