# K44: a main member that kept more waited for evicted records

- **Found by:** the simulator, with mixed settings.
- **How it showed:** It missed records that its colleagues had evicted, and stayed in `filling_history` until its own window had passed them.
- **Cause:** Only shards' members filled holes from the store.
- **Fix:** Main members do too, as far as three members have read the store back.
- **Cost:** None.
- **Test:** `a_main_member_that_keeps_more_fills_its_disk_from_the_store`
