# CO40. A false append made a member forget that it had refused its leader

## How it showed

**Found by** an independent review.

Three old disks had elected a leader, and a member with a true copy refused its entries. A follower sent that member the same entries as its own. The member then
went for the leader's checkpoint, which would have replaced the true copy. An independent review found this by reading, and a test confirmed it.

## Cause

A checkpoint showed nothing of what it replaced, so the member refused that of the last leader whose entries it had refused. It remembered only one.

## Fix

That memory is gone. A leader shows the terms that its checkpoint replaces ([CO22](co22-co24-the-last-true-copy.md)), and the member judges by those each time.
It also fetches no checkpoint on the word of a leader of an earlier term than its own, which is not judged.

## Cost

That of CO22.

## Tests

`false_entries_from_a_follower_do_not_make_a_member_take_a_checkpoint_that_it_must_refuse`

## Review

An independent review read this. The test only repeats a true append, so its checksums hold. A member that has refused a leader's entries now takes that leader's checkpoint if the lineage
has a gap just there, or if a liar shows an empty one. Both are past the limit, and among the limits of a lineage in CO22.
