# K104: a member acknowledged into a removed log file

- **Found by:** a reading of the journal, and then an independent test of losses.
- **How it showed:** Three members whose log files were removed or replaced went on acknowledging, and a restart lost the payment.
- **Cause:** An open file stays usable without its name, and only the scrub compared the two, days later.
- **Fix:** Each append and probe checks every segment's name, the newest file's inode, and that the file still ends with the last append. If not, the node stops.
- **Cost:** A few `stat` calls and one cached read for each sync. That was not measured.
- **Test:** `no_append_succeeds_into_a_file_or_folder_that_the_next_start_would_not_read` and `no_append_succeeds_once_a_segment_is_removed`.
