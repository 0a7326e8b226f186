# TO4, TO5. A slow link passed for a lost shard, and still failed whole backups

## How it showed

**Found by** an independent test of the fixes to backups.

Over 500 kbit/s with the main shard lost, a partial backup took healthy shards from the older backup, and lost their final payments (TO4). A whole backup of six used shards failed (TO5).

## Cause

Every read of a feed asked for 4,096 records, from up to three members of each shard at once. The test of whether a shard runs gave such a page 10 s. [TG5](tg5-no-backup-over-a-slow-link.md) had mended only downloads.

## Fix

That test reads one record. Other pages begin at 64 records, and grow only while they come quickly.

## Tests

`a_backup_asks_for_no_long_page_before_a_short_one_has_come_quickly`
