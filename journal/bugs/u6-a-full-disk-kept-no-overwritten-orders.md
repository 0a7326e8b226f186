# U6: a full disk kept no copy of overwritten orders (narrowed)

- **Found by:** an independent reading of the journal.
- **How it showed:** Only in a test of the log. A tail was overwritten while the disk had no room for a file, and no copy was ever made.
- **Cause:** The copy was tried once.
- **Fix:** It is tried again before segments are discarded. Until then, `kedge last-resort compare` finds the entries in the segments.
- **Cost:** Up to 8 MiB of memory meanwhile. The copy is still lost if the member restarts first, if a start drops its log, or after 32 later ones, and `compare` does not say so. The last resort itself still loses what its operator accepts.
- **Test:** `a_tail_that_a_full_disk_could_not_take_is_saved_before_its_segment_goes`
