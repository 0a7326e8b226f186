# ST14. The main shard's archive was never pruned

## How it showed

A retention applied to shards only. The main shard's archive grows by about 11 GB a day at 64 shards (calculated). When its disks
are full, nothing more is anchored, and every shard refuses orders until they are enlarged. Nothing is lost, and no answer is
wrong.

## Cause

A main record does not repeat every shard's newest header. It points at the record that anchored it, which for an idle shard can
be of any age. So removing old records would break cuts at recent heights.

## Fix

A record repeats each newest header that was anchored a multiple of 64 main blocks before. So a cut needs only the 64 records up to its own, and each
record tells which is the oldest that it needs. A main member keeps `disk.retention_blocks` main blocks for each shard, and the records that their cuts need.

A cut that needs a pruned record is refused as no longer kept. Every cut that is given is still checked against its main block. Anchors for shards, the roster and
checkpoints come from the main shard's state, and never needed the archive.

A member that refills a pruned archive cannot check the first records as they come, since a main block's root covers every shard's header. It keeps them until it has 64.
If those make no cut, it discards them and asks another colleague.

Repeating all headers at the start of each file was the earlier plan. Members can have files of different lengths, so one could not have refilled from another.

## Cost

A new version of the record, with 4 more bytes, and a header in every 64 records for each idle shard. A `retention_blocks` in a main member's settings used to be ignored, and now deletes.

A lying colleague can still spoil, among the first 64 records of a refill, those that no later cut needs. If the member restarts before it has 64, it forgets which were unchecked, and the liar can
spoil later ones too. The member then refuses those cuts, and never gives a false one.

## Tests

- `a_retention_prunes_the_main_shards_archive_too`
- `an_idle_shard_neither_stops_the_main_shards_pruning_nor_loses_its_place_in_a_cut`
- `main_members_that_restart_or_lose_files_or_disks_get_back_all_that_is_kept`
- `a_shard_that_returns_after_its_last_main_block_was_pruned_goes_on`
- `one_colleague_cannot_give_a_main_member_a_false_start_to_a_pruned_archive`

In the simulator's storms, the main shard's seats now prune whenever the shards' do.
