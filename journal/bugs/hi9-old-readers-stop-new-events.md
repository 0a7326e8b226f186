# HI9. Readers of old events stopped new events for everybody

## How it showed

**Found by** an independent test of history.

With the store down and six readers of evicted events, each page of the newest events got 503.

## Cause

A process had two fetches for each shard, and one that needed the store kept its turn for 10 s.

## Fix

A fetch gives its turn up after a second. Later fetches of that block and older ones have a line of their own, until one succeeds.

## Cost

A slow shard can have up to about 20 fetches from one process.

## Tests

`readers_of_old_blocks_that_never_come_leave_a_turn_for_a_new_one`
