# K107. An idle client could not find a ledger whose nodes had nearly all moved

## How it showed

**Found by** an independent test of the fix of [ED28](ed28-few-listed-nodes-are-left.md).

Half of twenty idle clients failed at their next call, after 14 of 15 nodes had moved.

## Cause

A client that had had a roster asked only the main shard, and one node at random.

## Fix

If neither gives a roster, it asks every node, once for each outage.

## Tests

`a_client_that_has_had_a_roster_finds_the_one_node_in_a_hundred_that_has_not_moved`, which was expected to fail.
