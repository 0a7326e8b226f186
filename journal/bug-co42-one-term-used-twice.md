# CO42. Past the limit, one term can be used twice

**This bug is open.**

## How it showed

Three disks went back to before an election, started alone, and elected a leader in the same term again. A member with a true copy returned. It found the same
terms at the same places as in its own log, so it raised no alarm, and added the leader's entries to its own. This was found while [CO22](bug-co22-co24-the-last-true-copy.md) was narrowed.

## Cause

Raft names an entry by its term and index, which is sound only while a term has one leader. With three damaged seats it may have two, one in each history.

## What was tried

The lineage of CO22 compares terms, so it does not help. Nothing else was built. Two fixes are left to try: a term's first entry could name its leader's boot, which appends
and lineages would then carry; or the first campaign after a roll call could skip a random number of terms. A roll call itself must not raise the term, since it can end beside a working leader.

## Tests

`a_member_refuses_a_leader_whose_term_was_used_before_for_other_entries` is expected to fail.
