# K22. A rebuilt shard's old members served commands that had the old file

## How it showed

**Found by** the review in decision 234, and reproduced by an independent test of losses.

The old members ran on, cut off from the main shard. A balance of 0 read as 999.

## Cause

A client read the roster only when a node was silent.

## Fix

Every command first asks the main shard for its edition, and reads the roster if its file is older. Every Rust client does so too before its first call to a shard, and then every 5 s while it is in use.

Later a rebuild also came to leave the roster in the object store, where each shard's member looks every 5 s. One that finds itself retired there stops answering anybody. See [decision 813](../decisions/813-no-lease-for-a-shard.md).

## What no fix can reach

An old member that reaches neither the main shard nor the store still serves a client that cannot reach the main shard, or that calls its HTTP door. Take five members and a caller that hear from nobody else.

1. The main shard and the other shards are down. The members must answer, since a shard serves through an outage of the others.
2. The others are only out of reach, and the operator has rebuilt the shard there. The members must not answer.

They get the same messages in both. A lease from the main shard would end the second, but also the first.

## Cost

One round trip for each command, or a second if the main shard is silent. Each Rust client also asks the five main members for their status at that interval, and a call after 10 s of idleness waits for them.

## Tests

- `a_client_with_the_old_file_learns_of_a_rebuild_before_it_asks_the_shard`
- `test_old_members_that_reach_only_the_store_stop_answering_after_a_rebuild`
- `test_the_old_members_of_a_rebuilt_shard_give_no_stale_balance` is expected to fail. Its old members now lose the store too.
