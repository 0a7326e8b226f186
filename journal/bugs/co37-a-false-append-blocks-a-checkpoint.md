# CO37. One false append kept a member from its leader's checkpoint

## How it showed

**Found by** an independent review.

A follower sent a colleague one append that contradicted its log, and was switched off. When that colleague later fell behind, it refused the honest leader's
checkpoint for the rest of the term, and raised a false alarm about three old disks. An independent review found this.

## Cause

The mend of [CO24](co22-co24-the-last-true-copy.md) refuses the checkpoint of a leader whose entries it has refused. It remembered only the term, which anybody can name.

## Fix

It was made to remember the sender's seat too. It now remembers nothing, since a checkpoint is judged by itself ([CO40](co40-a-forgotten-refusal.md)).

## Cost

None.

## Tests

`false_entries_from_a_follower_do_not_keep_a_member_from_its_leaders_checkpoint`

## Review

An independent review read the fix, and found no fault within the limit. Only the last refusal is remembered, so past the limit a liar can make a member forget that it refused its leader.
