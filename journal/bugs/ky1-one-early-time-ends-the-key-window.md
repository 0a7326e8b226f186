# KY1. One slow clock had keys paid twice after a longer block interval

## How it showed

**Found by** an independent test of keys and tellers.

After `block.interval_ms` was raised, a member with a slow clock led for one payment. All five members then forgot keys that were 27 s old, and a resend paid again.

## Cause

The window ended at the newest piece with a time before it. One early time so ended the window for every block before that piece, and the count of blocks was too low after the change.

## Fix

The search goes from the oldest block to the first one with a time in the window, and resumes where it last stopped. A time more than a day ahead is passed over, so that it cannot hold up pruning for years. From level 4 on, one clock no longer gives a piece its time ([340](../decisions/340-a-committees-time.md)).

## Cost

After a start, a member reads one index row for each block before the window, and its lookups search all kept blocks until it has.

## Tests

`one_wrong_time_neither_ends_the_window_for_earlier_blocks_nor_holds_it_open`
