# CO42. Past the limit, one term can be used twice

## How it showed

Three disks went back to before an election, started alone, and elected a leader in the same term again. A member with a true copy returned. It found the same
terms at the same places as in its own log, so it raised no alarm, and added the leader's entries to its own. This was found while [CO22](bug-co22-co24-the-last-true-copy.md) was narrowed.

## Cause

Raft names an entry by its term and index, which is sound only while a term has one leader. With three damaged seats it may have two, one in each history.

## Fix

A member that has heard three seats call the roll, with no leader in between, skips a random number of terms in its next campaign, up to 65,536 ([rule 14](../docs/rejoining.md#the-rules)).
It skips once it has won the pre-vote, so it disturbs no working leader. To Raft that is a run of campaigns that came to nothing. The two histories then differ in their terms, which rule 12 sees.

## What was tried

**This bug is open** in what that leaves:

- The draw can hit a forgotten term. The chance is about one in 65,536 for each election that was forgotten.
- A member does not store that it has terms to skip. So it skips none if the old disks first follow a leader that was paused meanwhile, and it restarts again before it succeeds that leader.
  Nor does a candidate that missed their roll calls.

Skipping at every election would end the second, but the term would then no longer count changes of leader. A term's first entry could name its leader's boot, which would end both.
Every append, lineage, checkpoint and sealed position would have to carry that name, and it was not built.

## Cost

`kedge status` and `kedge_term` show a jump after three members of a committee have restarted together. If two candidates skip at once, the later term can depose the winner, which costs one more election.

## Tests

- `a_member_refuses_a_leader_whose_term_was_used_before_for_other_entries`. As an expected failure it also asserted that the term had been used twice, and that line is gone.
- `old_disks_that_follow_a_paused_leader_skip_terms_when_they_replace_it`, `only_the_first_election_after_three_restarts_skips_terms`
- Expected to fail: `old_disks_that_follow_a_paused_leader_skip_terms_after_another_restart`

## Review

An independent review read the skip, and found no fault in it. The term is changed before any message or write is taken from Raft, so the requests wait for the
ballot of the new term, and a vote that comes before that is synced is dropped. Only the candidate's own vote has been counted by then. A hand-over takes the same path.
Two candidates that skip at once cost the one election that is named above.

The lab counts elections as a difference of terms. No scenario that limits them restarts three members together, and the alert counts changes of the term.
But every drill printed that difference as "changes of leader", which was false after a committee's restart. The note now says that it is the rise in terms.
