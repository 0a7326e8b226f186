# SE8. One false map stopped an honest front door for good

## How it showed

**Found by** an independent review of 38db579.

A program with one member's folder said that every bucket was on shard 1, at epoch 2^40. After it had gone, the door that had asked still answered
every payment and read on shard 0 with "the account is moving".

## Cause

The client learned a whole map from one unchecked reply, and never let an epoch fall.

## Fix

A shard's word on what it holds now outweighs any epoch. When a supposed home denies a bucket and names an earlier one, the client asks that shard,
at most twice a second. The denial alone is not enough, because during a real move it is the destination that is behind.

## Cost

A late answer can send the client back to a former home once, which costs a redirection.

## Tests

- `a_false_map_does_not_stop_an_honest_front_door_once_the_liar_has_gone`

## Review

An independent review read the fix, and found nothing.
