# TI5. No whole backup is made while the store is down, if keys have been evicted

## How it showed

**Found by** an independent test of the fixes to backups. `objects.local_blocks` was below the key window, no recent backup lay beside the new one, and the store was down. The command exited 1, and wrote a partial backup.

## Cause

A whole backup lists [every key of the window](../decisions/310-keys-outlast-a-restore.md), and read them from the blocks.

## Fix

The keys of evicted blocks come [from the members' indexes](../decisions/313-keys-that-nothing-lists.md). This had been thought only to narrow the bug, but members evict no row of the key window.

## Cost

While fewer than two members of a shard run this build, the backup still needs the store.

## Test

`a_whole_backup_is_made_while_the_store_and_a_member_are_down`
