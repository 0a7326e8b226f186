# UF2. A last backup stopped at a move whose source still ran

## How it showed

**Found by** an independent test of the fixes of restores.

With no store, a stopped shard's folders were brought. The backup warned, left out every block from a bucket's arrival on, and so lost a final 701.

## Cause

A block that adopts a bucket does not hold its accounts. The replay looked for them only in the source's block, in the store or in the source's data folders.

## Fix

A shard's own disk now suffices, whatever has become of the source. Its log has the accounts of each bucket that arrived after its checkpoint, and the command keeps those as it executes the log. A replay that began in the store, and meets an obstacle, goes on from a member's checkpoint if that is past it.

**Cost:** the command holds those buckets' accounts in memory, and a second state while it loads such a checkpoint.

## Tests

- `a_shards_own_log_gives_a_bucket_that_arrived_though_nothing_has_its_sources_blocks`
- `a_members_checkpoint_takes_a_last_backup_past_an_arrival_that_the_store_lacks`
