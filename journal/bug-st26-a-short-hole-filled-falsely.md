# ST26. A liar can spoil a main member's oldest cuts

**This bug is open.**

## How it showed

In the simulator, a main member with a retention lost the oldest record that it kept. A colleague that lies supplied it, without an idle shard's header. The member was
healthy, and refused the next 64 cuts, as it would until they were pruned. It gave no false cut, and its honest colleagues gave them all.

## Cause

A main block's root covers every shard's newest header, so a record can be checked only with the records before it. The first 64 after those that are pruned or lost
are therefore stored unchecked. They are tested only when the record after them is fetched, and only for what the later ones need. A short hole has no such record.

So a liar can spoil the cuts of about 128 main blocks at the start of what a member keeps, or after lost records. The member can pass those records on to another that refills.

## What was tried

[ST24 and ST25](bug-st24-st25-a-false-start-to-a-refill.md) took away the ways that were found of reaching further. Nothing was built for the rest. Discarding records whenever a client's
cut fails would mend most of it. But a read could then delete history at all five members, if some bug made one cut fail everywhere, and that is worse than a refusal.

## Cost

Clients ask another member. To mend the member, stop the liar, and give the member an empty disk.

## Tests

- `one_colleague_cannot_fill_a_short_hole_at_the_start_of_a_pruned_archive_falsely`, which is expected to fail
