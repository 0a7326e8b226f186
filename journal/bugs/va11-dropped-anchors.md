# VA11 and VA22. A main checkpoint could drop anchors that a shard still needed

## How it showed

**Found by** an independent review of 38db579 (VA11). Who found VA22 is not recorded.

A main member took a checkpoint whose list of anchors had one left out, spoiled, or taken from a cut (VA11). It would pass that list on in
its own checkpoints. A shard takes anchors only in order, so it would stop for good once no main member had the one that it lacked.

With the first fix, a member still took anchors for a shard that was yet to be admitted (VA22). By reading, its own checkpoints would fail
their checks after that admission.

## Cause

Only each shard's last anchor was checked.

## Fix

A checkpoint must have exactly the last 32 anchors of each shard in its roster, each valid and with its dispatch, and none of any other
shard.

## Cost

Up to 96 signatures for each shard are checked whenever a main member reads a checkpoint, as it does at each start. The time was not
measured.

## Tests

`a_checkpoint_cannot_make_a_member_forget_an_anchor_that_a_shard_may_lack` and
`a_checkpoint_with_anchors_of_a_shard_that_is_yet_to_be_admitted_is_refused`.

## Review

An independent review read the fix, and found no fault. The check is of the exact heights, so no anchor can be left out or added.
