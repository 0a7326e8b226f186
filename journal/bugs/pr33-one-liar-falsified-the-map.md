# PR33. One member could falsify the map that an honest node gave

**Found by** its author, while fixing [PR30](pr30-an-old-map-beside-a-silent-shard.md).

## How it showed

An impostor in one seat claimed every bucket for its shard, at epoch 2^40. `Describe` at an honest verifier then gave that map.

## Cause

The node took a shard's map from one member, and kept the higher epoch of each line. It gave callers the map by which it routes, where a false line costs only a detour.

## Fix

A survey believes a shard's map only when two of its members give the same, and takes nothing from the map by which the node routes.

## Cost

Two reads of each shard, and more if its map changes between them.

## Tests

`one_liar_cannot_falsify_the_map_that_a_front_door_gives` fails without the fix.

`a_false_map_does_not_stop_an_honest_front_door_once_the_liar_has_gone` is unchanged, but it misled its door through `Describe`, which no longer works.
So the new `a_false_map_does_not_stop_a_client_that_has_believed_it_once_the_liar_has_gone` defends the recovery from a false map. It passes with the fix and without.
An independent tester gave it the older test's limits on time, and saw it fail once a shard's word no longer outweighed an epoch. The older test still passed then.
