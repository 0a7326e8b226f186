# CO3. A named leader that was only frozen committed on a forgotten acknowledgement

## How it showed

**Found by** an independent review of 38db579.

A led. B acknowledged an entry, and came back with an old disk. A was suspended, and was named as switched off, so B became ready without the entry.
A woke, reached E, and committed on B's old word. B, C and D then elected a leader that lacked the entry.

## Cause

The word fenced nobody. B's acknowledgement was cancelled only when A heard B's new boot.

## Fix

Whoever answers a roll call that carries a word begins a new epoch, which all its messages show. A leader that sees a new epoch or boot counts its
acknowledgements afresh, and a candidate ignores that seat's vote ([rule 10](../../docs/internals/rejoining.md#the-rules)). Any majority for A includes a seat that answered B.

## Cost

Sixteen bytes in each message between members. When a member restarts, the entries in flight take one more round trip.

## Tests

- `a_named_leader_that_was_only_frozen_loses_no_entry_when_it_wakes`
- `a_named_leader_does_not_commit_on_a_forgotten_acknowledgement`, `a_named_candidate_is_not_elected_on_a_forgotten_vote`
- `random_faults_break_no_promise_when_named_machines_are_only_cut_off`

## Review

An independent review read rule 10 against restarts, late and lost messages, and ran 30,000 fresh seeds of the schedule with mistaken words. Nothing was lost, and
nothing stalled. By reading: a member that shows a new epoch in every message keeps its leader from committing while it does so, which is a lie about replication.
