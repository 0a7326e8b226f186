# ST26. A liar can spoil a main member's oldest cuts

**This bug is open** where no honest answer reaches the spoiled record. [K50](k50-two-liars-spoil-cuts.md) has since fixed the other cases below.

## How it showed

**Found by** an independent review of [ST14](st14-main-archive-never-pruned.md).

In the simulator, a main member with a retention lost the oldest record that it kept. A colleague that lies supplied it, without an idle shard's header. The member was
healthy, and refused the next 64 cuts, as it would until they were pruned. It gave no false cut, and its honest colleagues gave them all.

## Cause

A main block's root covers every shard's newest header, so a record can be checked only with the records before it. The first 64 after those that are pruned or lost
are therefore stored unchecked. They are tested only when the record after them is fetched, and only for what the later ones need. A short hole has no such record.

So a liar can spoil the cuts of about 128 main blocks at the start of what a member keeps, or after lost records. The member can pass those records on to another that refills.

## Fix

A record that cannot be checked is kept only once every colleague has been asked. What two have sent alike comes first. If no two agree, one sender's word is taken, since it may have the last copy.

Between two pairs, or between lone senders, the cuts decide. The member tries the 128 cuts that could need the records, newest first, and keeps the offer that is first to make one which its rival does not.
True records make every cut from some height on, unless another hole follows, so an offer that beats them makes all of those too. Nothing is discarded for this.

## What was tried

The first fix asked only for two that agree, which two liars do. Now this is left:

- Two liars while only one honest colleague supplies the record, or one liar while none does.
- Two liars, or one beside a single honest colleague, if an honest answer is cut short by `disk.answer_bytes`, before the hole's end and before 64 records. At the default that takes records of 32 KiB.
  An honest answer also ends with the hole, so a second hole within 64 records does the same: a liar can send both. That follows from the code, and was not run.

Letting the cuts overrule a pair would mend the two liars of the first case. But one liar's long answer could then beat the short answers of three honest colleagues.

To end it, a member would have to ask for each cut that it cannot make, with every shard's header, and replace its record with that. This was not built: honest members lack the first
cuts after a pruning too, so the asking would have no natural end. Discarding records whenever a client's cut fails would mend most of it. But a read could then delete history at all
five members, if some bug made one cut fail everywhere, and that is worse than a refusal.

## Cost

A refill that starts at such records asks all four colleagues, 200 ms apart, and waits a second for each that is silent. It holds their answers meanwhile, and tries 128 cuts for each rival.
A main member whose colleague sent nothing usable asks the next after 200 ms, and not a second. None of this was measured.
If a member's cuts are spoiled all the same, clients ask another. To mend it, stop the liars, and give it an empty disk.

## Tests

- `one_colleague_cannot_fill_a_short_hole_at_the_start_of_a_pruned_archive_falsely`
- `the_last_copy_of_a_record_that_cannot_be_checked_is_taken_all_the_same`
- `two_colleagues_cannot_fill_a_short_hole_at_the_start_of_a_pruned_archive_falsely`
- `two_liars_beside_two_honest_colleagues_spoil_no_cut_of_a_hole_of_any_length`
- `one_liar_beside_one_honest_colleague_spoils_no_cut`
- `two_liars_beside_one_honest_colleague_spoil_no_cut`
- `two_liars_beside_two_honest_colleagues_whose_answers_are_short_spoil_no_cut`
- `a_refill_that_cannot_be_checked_ends_though_two_colleagues_are_mute_and_one_is_late`

## Review

An independent review read the fix for ways to be asked twice running, by late, repeated or partial answers, and found none: a colleague has one answer for each request, and the turn
passes on from whoever answered. A colleague that is silent for its second counts as one that cannot supply the record. The review ran no attack of its own. It read the first fix, and not the choice by cuts.

A second independent review attacked that choice with late, mute and lying colleagues. It found and fixed [ST40](st40-a-late-answer-takes-a-colleagues-turn.md), which the first had missed, and added the last two tests.
With real processes and a retention, main members refilled with none, one and two colleagues down.
