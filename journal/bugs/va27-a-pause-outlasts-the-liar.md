# VA27. A pause that a liar had made long kept a moved bucket frozen

## How it showed

**Found by** an independent review of [VA16](va16-liar-fills-the-room.md).

A liar in a third shard filled a destination's room for staged accounts for 2.5 s, and then stopped. A small bucket that had just left its source
had not arrived ten seconds later. An independent review of [VA16](va16-liar-fills-the-room.md) found it.

## Cause

The last drop came while the honest hand-over was offered, and not yet anchored. So its source was put behind the liar's, by a gap that had grown
to a minute. Nothing ended that pause when the anchor came. By reading, it was a minute for each source that stood ahead.

## Fix

A source's pause ends when one of its hand-overs is first known to be anchored.

## Cost

If another source's anchored hand-over is being fetched just then, and both do not fit, there is one more drop.

## Tests

`a_pause_that_a_liar_has_made_long_holds_up_no_anchored_move`.

## Review

An independent review read the fix, and found no fault. A bundle that is sent again does not end a pause again, since its hand-overs are then known to be anchored.
