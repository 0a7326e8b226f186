# PR30. `Describe` can give an old map while a shard is silent

**This bug is open.** No money is at stake, since a payment follows its bucket whatever the caller believes.

## How it showed

A run of three stories with a test build reported D22, D65 and D73 broken in `growing`: "buckets were sent to a silent shard". That run was not saved.
The story reads `/v1/ledger` at a random node, kills three members of the new shard, runs `kedge rebalance --timeout 3`, and reads again at a random node. The command must fail, and the two maps must be equal.

**No bucket was sent.** By the shards' feeds and the story's own record:

| s into the story | |
|--:|---|
| 0.8 | The last move from before the story is adopted. |
| 6.8 | The first reading begins. |
| 11.1 | The second has ended, and the check fails. |
| 12.3 | The new shard is back, and `kedge wait` has said so. |
| 12.6 | The first bucket is handed over to it, by the next rebalance. |

The command prints a result whenever it succeeds, and printed none. So the maps differed, and one lacked a move that was at least 6 s old. The story does not record them, so that is an inference.
The step took 4.3 s, which fits the command's 3 s and one second's wait for the silent shard.

## Cause

Both the system and the check have a part.

- **The system.** `Describe` asks one shard, chosen at random, unless the node did so in the last half second. If that shard is silent for a second, the node gives the map that it had, however old, and does not say so (`Client::recent_map`).
  [The API](../docs/api.md) says that an account lives on the shard that this map names, and gives no warning.
- **The check** takes a difference between two nodes' maps for a move, and so blames promises that were kept. It can do so again. An old second map could also hide a move.

It was then seen directly, with a release build of 61dc8030 and three shards. Seven seconds after a `kedge move` from shard 0 to shard 1, all 15 nodes that were asked named the new home.
After another such move, three members of shard 2 were paused. Eight seconds after that move, 7 of the 15 named the old home, each after 1.0 s.

By reading, a caller that signs by an old map can have a batch split between shards, or its openings refused.

## What was tried

No fix has been tried, and the story is unchanged. A node could ask the other shards when one is silent. The story should compare the shards' own maps or feeds.
If `growing` fails so again, look in the feeds for a hand-over to the new shard before concluding anything.

## Tests

`test_no_node_gives_an_old_home_while_another_shard_is_silent`, in `tests/web/test_stale.py`, is expected to fail.
