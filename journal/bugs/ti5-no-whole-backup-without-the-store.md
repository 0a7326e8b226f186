# TI5. No whole backup is made while the store is down, if keys have been evicted

**Open.**

## How it showed

**Found by** an independent test of the fixes to backups. `objects.local_blocks` was below the key window, no recent backup lay beside the new one, and the store was down. The command exited 1, and wrote a partial backup.

## Cause

A whole backup lists [every key of the window](../decisions/310-keys-outlast-a-restore.md), and reads them from the blocks.

## Why it stays

Members evict their indexes of keys too, so the store can have the only copy. A backup without those keys would let a resend pay twice, and must not pass for whole. The partial one has every balance. Reading keys from the indexes that are still local would narrow this, and was not built.

## Test

`test_a_backup_is_made_while_the_store_is_down` is expected to fail.
