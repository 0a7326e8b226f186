# K50. Two liars spoiled a refilling member's cuts

## How it showed

**Found by** an earlier review of [ST26](st26-a-short-hole-filled-falsely.md).

Two liars beat one honest colleague, or two whose answers were short.

## Cause

What two had sent alike always came before what one had, and a long answer made more cuts than a short one.

## Fix

Unless three agree, each offer is tried in the place of the first of the chosen records. It stays if they then make every cut that they did and more, one of which is at their end or later.

## Cost

Up to eight more rounds of 128 cuts, and only if offers differ. Liars still win where no honest answer reaches the record that they spoil.

## What was tried

While no honest answer comes, the member cannot have the true record. To get it afterwards, a member whose cut failed at one of its 64 oldest records discarded that record, and refilled it. That mended the case of two mute colleagues.

But members pass such a record on. Where all five had the false one, reading the cut from each deleted every copy. The member that was checked then stayed in `filling_history`, with the alarm that no member has the record. That is worse than a refused cut, so it was taken out, and `reading_cuts_deletes_no_record_that_every_member_has_from_a_liar` forbids it. A cure must fetch the other copy before it gives up its own, which the refill cannot do.

## Tests

`two_liars_beside_one_honest_colleague_spoil_no_cut` and `two_liars_beside_two_honest_colleagues_whose_answers_are_short_spoil_no_cut`

`two_liars_spoil_no_cut_for_longer_than_both_honest_colleagues_are_mute` is expected to fail.
