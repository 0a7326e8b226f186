# TM4, TM5, TM6. A partial backup trusted what the operator's folder said of the store

## How it showed

**Found by** an independent test of the operator's tools.

- TM4: the store's volume was not mounted. The lost shard was saved at its genesis, with no word of that.
- TM5: the folder had no `nodes/`, so the store was not used.
- TM6: the key window had been raised at the nodes only. The backup left keys out, called its list whole, and a resend paid again.

## Cause

A store with no block passed for that of an unused shard. The window came from the topology alone.

## Fix

A store with no block and no member's word is refused. Every shard is compared with the main shard's newest anchor, and a shortfall is named. A missing folder is written again, as for a rebuild. The window is the longest that the store, any file, running committee or the default has.

A longer window of an earlier release's machines is in none of those. The command names the hours that it took.

## Tests

- `an_empty_mount_point_does_not_pass_for_the_store_of_a_shard_that_did_nothing`
- `the_store_gives_a_shards_keys_though_the_operator_has_no_nodes_folders_and_a_stale_window`
