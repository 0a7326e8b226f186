# U4: a member with old damage was called healthy (narrowed)

- **Found by:** an independent reading of the journal, and then reproduced.
- **How it showed:** Three members restarted with one old block damaged, and were healthy. The other two got new disks, and the block was lost.
- **Cause:** A start read only the newest 256 records, however small they were.
- **Fix:** It reads up to 256 MiB. Older damage in a larger archive is still found only by the paced scrub, since reading a year of a busy shard would hold a restart up for 22 hours.
- **Cost:** A restarted member is healthy later, by the time that 256 MiB take to read.
- **The rest cannot be fixed.** It takes damage at three members, and the other two disks lost together. Take two histories in which every member has just read its whole archive. In one, three copies of a block then rot. Every program has read the same in both, and so gives the same health, which must be good if a disk is ever to be replaced. The two other disks are then emptied. Reading more only shortens the time in which that can happen. Disks that are replaced one at a time lose nothing, since the first is not healthy until it has a sound copy.
- **Test:** `a_start_finds_old_damage_in_a_small_archive_before_the_member_is_healthy`, `rot_at_three_members_loses_nothing_if_the_other_disks_are_replaced_one_at_a_time`. The same with `together` is expected to fail.
