# UQ1. Some damage to an earlier backup is not named, or not passed over (open)

**Found by** an independent test of the fix of [UM1](um1-a-damaged-backup-stopped-the-last-one.md).

A partial backup skips an earlier one whose `cut.bin` or `notes.bin` is damaged, with no warning, since `backup/older.rs` drops that error. As `--older`, such a backup stops the command. One with a damaged file of keys is used, and the restored tellers then take only keys that are certainly new.

No fix was tried, and there is no expected failure.
