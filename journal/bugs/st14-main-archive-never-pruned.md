# ST14. The main shard's archive was never pruned

## How it showed

**Found by** whom is not recorded. It was a known limit at 38db579.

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

Two lying colleagues can still make a member refuse some of its oldest cuts ([ST26](st26-a-short-hole-filled-falsely.md)).

## Tests

- `a_retention_prunes_the_main_shards_archive_too`
- `an_idle_shard_neither_stops_the_main_shards_pruning_nor_loses_its_place_in_a_cut`
- `main_members_that_restart_or_lose_files_or_disks_get_back_all_that_is_kept`
- `a_shard_that_returns_after_its_last_main_block_was_pruned_goes_on`
- `one_colleague_cannot_give_a_main_member_a_false_start_to_a_pruned_archive`
- `a_height_that_the_main_shard_has_pruned_is_refused_and_nothing_else_needs_it`, with real processes

In the simulator's storms, the main shard's seats now prune whenever the shards' do.

## Review

An independent review looked for every reader of the main shard's archive. There are two: a cut at a past height, and a colleague's refill. Shards, verifiers, the roster and a restore read none of it,
and a payment's evidence comes from its shard. With real processes, a balance, an audit, an export and a backup at a pruned height were each refused by name. Evidence from before was still given and
still passed, and an emptied main member became healthy.

It found [ST24 and ST25](st24-st25-a-false-start-to-a-refill.md), and made an open bug of what a liar can still do.
