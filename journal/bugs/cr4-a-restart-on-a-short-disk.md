# CR4: a restart on a short disk left the member without its index

- **Found by:** an independent test of committees and storage.
- **How it showed:** After disks had filled to their reserve, a restarted member never became healthy, so the rolling restart that would make room could not go on.
- **Cause:** A running member holds eight buffers of rows that it cannot write. After a start it rebuilt only one.
- **Fix:** An index that cannot write fills all eight.
- **Cost:** None beyond the memory that it had before the restart.
- **Test:** `a_restart_on_a_short_disk_keeps_as_much_of_the_index_in_memory_as_there_was`
