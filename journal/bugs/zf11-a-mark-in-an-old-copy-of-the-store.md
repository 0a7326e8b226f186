# ZF11 and X18. `bootstrap` took silence for a stopped ledger

**Found by** testers at 4a168be5.

## How they showed

- **ZF11.** A store was moved as the manual says. The operator's copies of the nodes' folders still named the first place. After a restore, `bootstrap` left its mark there and said that the old ledger was stopped. Both ledgers then paid the same money.
- **X18.** A drill had no `--rehearsal`, and the real ledger's one shard was paused. `bootstrap` left the mark, and all ten real nodes exited.

## Causes

An old copy of a store is silent, just like the store of a dead ledger. And only shards' members were asked whether the ledger runs, though its main members were answering.

## Fix

- A member notes each place where it has had its store, in `state/stores.toml`, and goes on looking for the mark in the last eight. It answers the question of who runs there too.
- `bootstrap` does not call the ledger stopped if the store lacks all of a shard's last 64 blocks in the backup. That covers most moves that an earlier release made.
- Any member that answers stops the bootstrap, also a main member.

A refusal in place of the warning was considered for a store that lacks those blocks. A store that was down before the disaster looks the same, and then the restore is needed most.

## What is left

The old ledger can still run again if it has no store, if it cannot reach one with the mark, or if its store was moved by an earlier release after the backup. `bootstrap` warns of the first, and cannot see the others. That is X11.

## Cost

Two small reads every five seconds for each former place.

## Tests

`a_mark_in_the_copy_that_a_store_was_moved_from_stops_the_old_members` and `a_ledger_whose_shard_is_only_paused_is_not_taken_for_stopped`
