# 510. Rebalancing by load

## The problem

With all load on one shard, `kedge rebalance --plan` said that the shards were even, since it counted buckets. After moves by hand, it planned to move them back. Emptying one shard of three took 1,365 commands.

## What load is

A bucket's load is the number of statement lines that its accounts got in the last seconds, read from the feeds. A payment is one record within a shard and two across shards, so a count of records would change with every move. It is two lines either way, so a second run sees the loads that the first saw. No node had to change. Reads are not counted, which is the price.

The sample ends at one time for all shards. Sampling between two cuts was rejected, because an overloaded shard's finality lags, and it would look quieter than it is.

## A thin sample flatters its own plan

The first version planned on the raw counts. The trial was `kedge bench --keyed --workload hot-merchant --cross-share 0.9 --rate 400` on three shards, with `--seconds 8`, and was run once for each version.

| Loads | Busiest shard before | Planned | In later samples | Buckets moved |
|---|--:|--:|---|--:|
| Raw counts | 1.44 | 1.08 | 1.22 | 329 |
| Estimated from two halves | 1.42 | 1.07 | 1.12, 1.10, 1.06 | 1,365 |

The plan had moved the buckets that happened to have lines, and left those that happened to have none. At 1.22, a second run was close to moving again. Now each line goes by chance to one of two halves. One half says which of a shard's buckets are alike, and those share their lines of the other half.

## The planner

These options were weighed on paper. Only the last was built.

| Option | Outcome |
|---|---|
| Move a bucket from the busiest shard to the quietest while that helps. | Rejected. It stops at two buckets of 0.7 times the mean on one shard when all others have 0.96, though quiet buckets could make room. |
| Pack all buckets afresh, busiest first. | Kept only as the last try, since it moves nearly every bucket that has load. |
| Go from the busiest bucket down, and leave each at home unless its shard is over a cap. | Chosen. A busy bucket may push quieter ones out. |

A plan starts above 1.25 times the mean, and aims at 1.05, so that chance starts no second one. The planner repeats until it would change nothing. A plan that does not reach the limit must gain a tenth of the mean, or equal buckets would be passed round for ever.

The first statement of the goal, that only a bucket above the limit excuses a shard, cannot be met. Four equal buckets on three shards give one shard 1.5 times the mean, and each has 0.75. The command names such a shard. The packing is greedy, so it may also miss a split of a few large buckets that exists.

## Keeping a plain rebalance from undoing it

| Option | Outcome |
|---|---|
| Swap each busy bucket for an idle one, so that the counts stay even. | The first guess, and it needs no state. It fails for one busy merchant above even traffic: that shard must have fewer buckets. |
| Have the plain rebalance measure the load too. | Rejected. At night there is none to see. |
| Record it in the ledger. | Rejected for now, as it needs a new format. |
| Write a file beside the cluster file. | Chosen. Another copy of the folder may lack it, so a plain rebalance also warns whenever any bucket has moved before. |

`--without` is the same planner with no load and fewer shards. It moves only that shard's buckets, so it undoes nothing, and it needs no notes to go on after an interruption.
