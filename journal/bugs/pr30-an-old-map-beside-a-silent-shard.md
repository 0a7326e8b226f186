# PR30. `Describe` could give an old map while a shard is silent

**Found by** the check of the promises. No money was at stake, since a payment follows its bucket whatever the caller believes.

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

- **The system.** `Describe` asked one shard, chosen at random, unless the node had done so in the last half second. If that shard was silent for a second, the node gave the map that it had, however old, and did not say so (`Client::recent_map`).
  [The API](../../docs/integrating/api.md) said that an account lives on the shard that this map names, and gave no warning.
  Even with every shard up, a third shard may not have heard of a move yet, and the count of shards was the node's own.
- **The check** takes a difference between two nodes' maps for a move, and so blames promises that were kept. It relies on the map being new.

It was then seen directly, with a release build of 61dc8030 and three shards. Seven seconds after a `kedge move` from shard 0 to shard 1, all 15 nodes that were asked named the new home.
After another such move, three members of shard 2 were paused. Eight seconds after that move, 7 of the 15 named the old home, each after 1.0 s.

By reading, a caller that signs by an old map can have a batch split between shards, or its openings refused.

## Fix

`Describe` no longer reads the map by which the node routes, which is only a guess. `Client::survey` asks the main shard for the roster, and then every shard for its map, and begins from the genesis's.
A finished move is in the maps of both its shards, so it stops when all but one have answered, and a stopped shard costs no wait.

With two silent, nobody else need know of a move between them: the main shard has only their maps' roots. To refuse would let them stop callers who need only the ledger's id (P12).
So after a second the answer names them, in the new field `silent_shards`. If no shard answers, the call fails. [The API](../../docs/integrating/reading.md#the-bucket-map) has the whole rule.

The maps of the newest cut would need no second member. But they need the main shard, and lack a move whose source is silent until its adoption is anchored.

`recent_map` is gone. Its other users were the refusal of openings ([PR32](pr32-openings-refused-by-an-old-map.md)) and the last wait of `kedge rebalance`, and both now take a survey.
The console's overview is also shared, for a second, or for eight when it says that the node is cut off. That was left.

## Cost

A call takes two reads of the main shard and two of each shard, where a node made one read in half a second. A token has one survey under way at a node, and its calls that come meanwhile share the next.
A silent main shard adds a second to each survey, and so do two silent shards. With no shard answering, a caller cannot learn the ledger's id.
On one busy machine with three shards, a call took 12 ms at the median, and up to 1.2 s with two members paused in each of three committees.
A call can wait for the survey before its own, and so took up to 4 s with the main shard and another silent.

## Tests

In `tests/web/test_stale.py`. The first two fail without the fix, and the third defends P12.

- `test_no_node_gives_an_old_home_while_another_shard_is_silent`, which now has three shards, and also silences the old home
- `test_a_map_that_may_lack_a_move_names_the_silent_shards_and_none_is_given_if_all_are`
- `test_the_map_is_new_while_the_main_shard_is_silent`

The story `growing` is unchanged, and held in one run of a test build with the fix, with `--patience 3` on a very busy machine.

An independent tester moved buckets while single nodes were killed and whole committees paused, on real processes. No map lacked a finished move without naming its shard as silent.
