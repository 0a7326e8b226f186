# UQ1. Some damage to an earlier backup was not named

**Found by** an independent test of the fix of [UM1](um1-a-damaged-backup-stopped-the-last-one.md).

## How it showed

A partial backup skipped an earlier one whose `cut.bin` or `notes.bin` was damaged, with no warning. The restore then lacked payments that the skipped backup held.

## Cause

`backup/older.rs` dropped the error.

## Fix

Every damaged backup is named, and its sound parts are used. See [decision 441](../decisions/441-a-backup-is-never-short-in-silence.md). A shard whose file of keys is damaged keeps its payments, and the restored tellers then take only keys that are certainly new.

## Tests

- `a_last_backup_names_every_damaged_backup_and_uses_what_is_sound_of_it`
