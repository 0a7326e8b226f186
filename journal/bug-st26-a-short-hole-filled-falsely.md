# ST26. A liar can spoil a main member's oldest cuts

**This bug is open** for two liars, or for one beside other faults.

## How it showed

In the simulator, a main member with a retention lost the oldest record that it kept. A colleague that lies supplied it, without an idle shard's header. The member was
healthy, and refused the next 64 cuts, as it would until they were pruned. It gave no false cut, and its honest colleagues gave them all.

## Cause

A main block's root covers every shard's newest header, so a record can be checked only with the records before it. The first 64 after those that are pruned or lost
are therefore stored unchecked. They are tested only when the record after them is fetched, and only for what the later ones need. A short hole has no such record.

So a liar can spoil the cuts of about 128 main blocks at the start of what a member keeps, or after lost records. The member can pass those records on to another that refills.

## Fix

A record that cannot be checked is kept only once two colleagues have sent the same bytes. If the same colleague sends them again, all the others have been asked in between,
and its word is taken, since it may have the last copy.

## What was tried

That leaves two liars that agree, and one liar while fewer than two honest colleagues supply the record. Asking three to agree would not help, since two of four make a tie.

To end it, a member would have to ask for each cut that it cannot make, with every shard's header, and replace its record with that. This was not built: honest members lack the first
cuts after a pruning too, so the asking would have no natural end. Discarding records whenever a client's cut fails would mend most of it. But a read could then delete history at all
five members, if some bug made one cut fail everywhere, and that is worse than a refusal.

## Cost

A refill that starts at such records takes one more answer, a second later, or a round of all four colleagues if only one has them.
If a member's cuts are spoiled all the same, clients ask another. To mend it, stop the liars, and give it an empty disk.

## Tests

- `one_colleague_cannot_fill_a_short_hole_at_the_start_of_a_pruned_archive_falsely`
- `the_last_copy_of_a_record_that_cannot_be_checked_is_taken_all_the_same`
- `two_colleagues_cannot_fill_a_short_hole_at_the_start_of_a_pruned_archive_falsely`, which is expected to fail

## Review

An independent review read the fix for ways to be asked twice running, by late, repeated or partial answers, and found none: a colleague has one answer for each request, and the turn
passes on from whoever answered. A colleague that is silent for its second counts as one that cannot supply the record. The review ran no attack of its own.
