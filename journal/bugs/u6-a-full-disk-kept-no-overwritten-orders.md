# U6: a full disk kept no copy of overwritten orders (narrowed)

- **Found by:** an independent reading of the journal.
- **How it showed:** Only in a test of the log. A tail was overwritten while the disk had no room for a file, and no copy was ever made.
- **Cause:** The copy was tried once.
- **Fix:** It is tried again before segments are discarded, and a start finds it again in the segments. Until then, `kedge last-resort compare` finds the entries in the segments. A log that a start drops is copied too, and `compare` says when copies have been removed, damaged or cut short.
- **Cost:** Up to 8 MiB of memory meanwhile. The copy is still lost if the disk has no room until the segment is reused, and the member then restarts. Keeping that segment would stop the log, which on such a disk has no other room. The last resort itself still loses what its operator accepts, as in K8.
- **Test:** `a_tail_that_a_full_disk_could_not_take_is_saved_before_its_segment_goes`, `the_tail_of_a_log_that_a_start_drops_is_saved`, `only_the_newest_tails_are_kept`, `a_tail_that_a_full_disk_could_not_take_is_saved_after_a_restart`. `an_overwritten_tail_outlasts_a_restart_though_the_disk_is_full_until_its_segment_has_gone` is expected to fail.
