# U33. A stolen node could raise the level

## How it showed

**Found by** a reading of [082](../decisions/082-levels.md).

One frame with a later version raised a node's data folder for good, and that node raised all others. The upgrade could then not be rolled back.

## Cause

A node took any peer's word for the level.

## Fix

From level 4, a connection's first frame of that level is the operator's signed switch, or the main shard's evidence of it. A node keeps the one that raised it in the file `switch`, and gets it again from any peer.

## Cost

One more small frame on each connection. A stolen node can still raise a ledger from level 2 to 3, since the released build shows nothing for that.

## Tests

`a_peer_raises_a_node_only_by_showing_the_operators_switch`

## What cannot be told

A node at level 2 gets a log entry in a frame of level 3, with no switch before it. In one history the operator has switched, and the sender runs 249b0461, which shows nothing. The node must raise its folder before it stores the entry. In the other the sender is stolen. The frame is the same. Waiting for the roster instead would hold up the switch itself, which is an entry in such a frame. `a_peer_cannot_raise_a_node_to_level_3` is expected to fail.
