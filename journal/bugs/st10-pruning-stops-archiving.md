# ST10. Pruning made upkeep slow, and slow upkeep stopped all archiving

## How it showed

**Found by** an independent review of 38db579.

On the real index, the last of 300 sweeps of pruned rows took 1.1 seconds, and the first 33 ms. While each round of upkeep took
that long, no block was archived. So setting a retention, which is the cure for a full disk, would in the end stop the shard.

## Cause

Each sweep scanned from the same first key, over all that earlier sweeps had removed. And upkeep was due one interval after it
began, and went before all other work on its lane.

## Fix

A sweep goes on from the last key that it removed, for each level and each source. After each round of upkeep, other work gets a
turn.

## Cost

One key is kept in memory for each level and source.

## Tests

- `a_sweep_costs_no_more_for_all_that_earlier_sweeps_removed`
- `a_block_is_archived_though_each_round_of_upkeep_outlasts_its_interval`
- `payments_and_archiving_go_on_while_pruning_makes_upkeep_outlast_its_interval`, on a whole simulated ledger. No ledger of real processes was made
  old enough for its sweeps to be slow.

## Review

An independent review read the turns of the archive's jobs and the cursors of the sweep, and found no fault.
