# TF2: uploads fell ever further behind a slow store

- **Found by:** an independent test of the fix of HI5.
- **How it showed:** At 1.5 s a call and two blocks a second, 110 blocks were unstored after two minutes, and a rebuild failed. The earlier build kept up.
- **Cause:** Reading back made a job five round trips or more, and it still took 16 packs. Anchors were written only in that job.
- **Fix:** A job takes up to 128 small packs. An anchor that is four blocks late goes with the next sealed block.
- **Cost:** Such an anchor is written twice.
- **Test:** `members_keep_up_with_a_distant_store_so_that_a_rebuild_is_always_possible`
