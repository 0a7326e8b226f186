# ED28. A cluster file of which few nodes were left failed half the time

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
If nearly all nodes move while such a client is idle, its next calls may time out before it finds them.

## Tests

- `a_cluster_file_works_when_one_node_in_a_hundred_is_still_where_it_says`
