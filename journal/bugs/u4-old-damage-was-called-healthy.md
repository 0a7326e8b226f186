# U4: a member with old damage was called healthy (narrowed)

- **Found by:** an independent reading of the journal, and then reproduced.
- **How it showed:** Three members restarted with one old block damaged, and were healthy. The other two got new disks, and the block was lost.
- **Cause:** A start read only the newest 256 records, however small they were.
- **Fix:** It reads up to 256 MiB. Older damage in a larger archive is still found only by the paced scrub, since reading a year of a busy shard would hold a restart up for 22 hours.
- **Cost:** A restarted member is healthy later, by the time that 256 MiB take to read.
- **Test:** `a_start_finds_old_damage_in_a_small_archive_before_the_member_is_healthy`
