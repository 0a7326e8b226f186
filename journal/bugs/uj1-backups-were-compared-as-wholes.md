# UJ1, UJ2, UJ3. Backups were compared as wholes

**Found by** an independent test of backups and restores.

## How they showed

- UJ1: a last backup was repeated with a better backup of the lost shard. It took that shard from its own first attempt, and lost a final 700.
- UJ2: the store had stopped before a newer backup was made. `restricted.csv` went by the store, so it named a thief as an account's last owner, and called a standing freeze `thawed`.
- UJ3: a restore passed over a later partial backup that was behind on one shard, and undid a freeze that it had on another.

## Cause

Partial backups have no one order, and neither have a store and a backup. The commands chose one backup by the sum of its heights, wanted a newer one to be ahead on every shard, and took any block to be later than any backup.

## Fix

A backup now looks at every earlier one, and takes each shard from whichever has its latest block. It passes over a damaged file of accounts, with a warning.

A restore orders the backups for each bucket, by its epoch and then by its shard's block. An account's last state is that of the latest backup, with the changes of only those blocks that this backup lacks.

**Cost:** a partial backup hashes once more each shard that it takes from an earlier backup. A restore audits every backup that is ahead on any shard.

## Tests

- `backups_that_are_each_ahead_on_another_shard_both_count_in_a_backup_and_in_a_restore`
- `the_last_word_is_that_of_the_latest_block_whether_a_store_or_a_backup_has_it`
