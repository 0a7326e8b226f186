# TW2. A restore undid what only stopped members' logs and deposits had

## How it showed

**Found by** an independent test of the fixes of restores.

The store was down for the last blocks, and then every node was killed. Their data folders were at hand. After the restore, an account whose freeze had been final paid 900.

## Cause

A restore read only the archives of data folders, which lack all since their last sync. A last backup read no folder at all. Both also passed over a stored block whose anchor had not yet followed it, which is the newest block after most sudden losses.

## Fix

Both now read one view of the store, `Salvage`, which adds the main members' deposits and the blocks that a shard's most recent log makes. The log is executed from its member's checkpoint by the member's own code. Each block is checked against its anchor as before, so a last backup keeps its payments.

A restore also follows the blocks that have no anchor, by their state roots, up to the log's open block. Nothing vouches for those, so they move no money. They take rights away, and `lost.csv` lists their payments as `unanchored`.

## Cost

With a shard's data folder on its machine, a restore takes a member's memory and the time of its start, one shard after another. A freeze that was logged and never committed is kept too.

## What is left

A folder that is on another machine must be brought or mounted. A payment whose anchor is in no log of its shard, no deposit and no store is listed, and its payer makes it again.

## Tests

- `test_final_blocks_that_the_store_missed_outlast_a_restore_and_a_last_backup`, with deposits alone and with logs alone
- `test_logs_give_what_was_only_acknowledged_and_a_last_backup_with_no_store`
- `test_a_last_backup_follows_a_move_that_only_logs_have`. The first fix stopped at an adoption, whose accounts it sought only in the store.
- `test_a_restore_keeps_a_freeze_whose_anchor_never_reached_the_store`
