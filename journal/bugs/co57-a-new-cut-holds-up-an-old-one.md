# CO57. Readers of a cut that no shard could log held up earlier cuts

## How it showed

**Found by** an independent review of [CO53](co53-a-main-block-that-no-shard-has-logged.md).

An independent review of [CO53](co53-a-main-block-that-no-shard-has-logged.md) left one member of the only shard running, amended the roster, and kept asking for the newest cut. An earlier cut, which that member had logged, was refused too.

## Cause

The main member asked the shards only about the height of the client that had waited longest, and a shard that lacks that height says nothing.

## Fix

It asks about the lowest height that anybody waits for.

## Cost

None.

## Tests

`readers_of_a_cut_that_no_shard_can_log_hold_up_no_earlier_one`

## Review

An independent review read the fix and ran its test, with no new attack, and found no fault. Readers of low heights cannot hold up higher ones in turn, since a shard answers with the newest height that it has, and no lower one is asked about again.

A second independent review read cuts while shards were down or cut off, in [the stories of CO53](co53-a-main-block-that-no-shard-has-logged.md#review), and found no fault. None of those had several readers at once.
