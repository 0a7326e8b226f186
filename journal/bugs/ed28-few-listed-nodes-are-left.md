# ED28. A cluster file of which few nodes were left failed half the time

[What was left](#what-is-left) has since been fixed, as [K107](k107-an-idle-client-after-many-moves.md).

## How it showed

**Found by** an independent tester, on real processes.

Nine of the ten nodes in a cluster file had moved, and all were healthy. `kedge follow` failed 8 and 10 times in 20, saying that the ledger did not answer.

## Cause

The client asked the main shard for the roster, and one other node at random, every second and a half. Its timeout often came before it chose the node that was left.

## Fix

If that brings no roster, and the client has never had one, it asks every node that it lists.

## Cost

A client that has had no roster yet, and gets none from the main shard or the first node, connects to every listed node, as `kedge status` does. It repeats that
while a caller keeps trying and no node answers. A client that has had a roster asks as before, so that an outage does not have each client ask every node.

## What is left

If nearly all nodes move while a client that has had a roster is idle, its next calls can time out before it finds them. Nothing is lost. No fix was built.

An independent tester kept twenty runs of `kedge pay --stdin` idle while 14 of 15 nodes moved. Ten of them then failed at their next line, and ten again in a second ledger. Of twenty that had had no roster, none failed.

## Tests

- `a_cluster_file_works_when_one_node_in_a_hundred_is_still_where_it_says`
- `a_client_that_has_had_a_roster_finds_the_one_node_in_a_hundred_that_has_not_moved` shows what is left, and is expected to fail.

## Review

An independent tester reran the first case on real processes, and none of 20 calls failed. The fix's test fails on the program from before it.
