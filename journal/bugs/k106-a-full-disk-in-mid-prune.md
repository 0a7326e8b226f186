# K106: a crash in mid-prune on a full disk kept a member out

- **Found by:** an independent test of the fix of ST81.
- **How it showed:** The member could not build its index, and pruned nothing until it was given room.
- **Cause:** Pruning needed the index of that time, which was a database.
- **Fix:** None was needed now. The index has since become sorted runs, which are built in memory, and pruning does not wait for them. The state was made again twice on real processes, with pruned files put back on a full disk, and once in the simulator with no index either. The member pruned each time.
- **Cost:** None.
- **Test:** `a_member_that_crashed_in_mid_prune_finishes_it_with_no_index_and_no_free_byte`
