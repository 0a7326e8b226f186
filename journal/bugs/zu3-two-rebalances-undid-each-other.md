# ZU3. Two rebalances undid each other, and one exited 0 with its shard full

## How it showed

**Found by** a tester who tried the promises that no record had judged.

`rebalance --without 1` and `--without 2` ran at once. They moved the same buckets to and fro, 24,000 times where 1,365 were planned. If the second began late, the first exited 0 with 2,048 buckets on its shard.

## Cause

A plan gave each bucket a shard, and took back any bucket that somebody else had moved. The last wait followed the other command's moves, and never looked at the goal again.

## Fix

Every survey, also in the last wait, is compared with the one before. A bucket that somebody else has moved stays where it is. If that is a shard which was to be emptied, the command fails. To fail at any foreign move would also fail a run that follows a killed one, whose last order can land late.

## Cost

Of two such commands both can fail. The message says to run one that names both shards. A plain `rebalance` is unchanged: it plans anew at each wave, and succeeds if the shards were even at its last survey.

## Tests

- `a_rebalance_fails_once_another_command_fills_the_shard_that_it_empties`
