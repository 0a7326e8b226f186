# UJ5. No last backup could be made once a new shard was lost

**Found by** an independent test of backups and restores. With no store, a shard was added after the last backup, and then lost its disks. No partial backup was made, so the other shards' final payments were lost too.

**Cause:** a shard had to come from its members, a store, a disk or an earlier backup, and none had it.

**Fix:** a shard that was added begins with no accounts, and the genesis vouches for that state. It is saved so, with a warning. The buckets and payments that it was sent are then in flight.

**Test:** `a_lost_shard_that_was_added_since_the_last_backup_is_saved_as_it_began`.
