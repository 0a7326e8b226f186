# K22. A rebuilt shard's old members served commands that had the old file

## How it showed

**Found by** the review in decision 234, and reproduced by an independent test of losses.

The old members ran on, cut off from the main shard. A balance of 0 read as 999.

## Cause

A client read the roster only when a node was silent.

## Fix

Every command first asks the main shard for its edition, and reads the roster if its file is older. A Rust program can do so with `Client::catch_up`. A client that cannot reach the main shard, or that calls an old member's HTTP door, is still served by it.

## Cost

One round trip for each command, or a second if the main shard is silent.

## Tests

- `a_client_with_the_old_file_learns_of_a_rebuild_before_it_asks_the_shard`
