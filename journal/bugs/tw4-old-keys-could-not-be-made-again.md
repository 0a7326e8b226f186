# TW4. A lost old-keys.bin could not be made again

## How it showed

**Found by** an independent test of the fixes of restores.

A backup lacked its keys, and the restore read them from the old store. Once that was gone, a second restore made another file, with which no teller of the first ledger starts.

## Cause

The file depended on the store and on the time, and nothing else kept what they had given.

## Fix

A restore leaves the keys that it finds in the backup's folder, as `found-keys/`. A later restore starts from those.

## Cost

A restore can add to a backup, at 24 bytes a key. If it may not write there, it warns and goes on.

## What is left

If every copy of the file is lost, along with `found-keys/` and the old blocks, nothing has those keys. A second restore that finds more keys than the first did makes another file too. Such a ledger is backed up, and restored with `--forget-older-keys`.

## Test

`test_a_second_restore_makes_the_same_old_keys_though_the_store_is_gone`
