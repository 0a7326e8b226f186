# K1: one damaged object lost evicted history

- **Found by:** the known issues, and then reproduced.
- **How it showed:** Four evicted blocks were written over with zeros, and events from the beginning could no longer be read.
- **Cause:** Once the disks had let a block go, its two objects were its only copy.
- **Fix:** No block is evicted until [parity](../decisions/322-parity.md) covers it. Reads, the scrub and rebuilds mend from that. The scrub also gives parity to what an earlier release evicted.
- **Cost:** By arithmetic, 3% more in the store for blocks of even size, and a quarter more for the main shard's. Each block is read twice more when its parity is made.
- **What is left:** Two lost blocks of one stripe, or a store that is written over. More parity would move that line, and no amount ends it. Take two ledgers that differ only in the reference of one evicted payment, and write zeros over both stores. Only hashes of that payment are left on any disk, so no program can give either reference. Only the store's own versioning keeps data from somebody with a member's credentials.
- **Test:** `a_read_mends_eight_evicted_blocks_in_a_row_and_a_pack_of_the_main_shard`, `the_scrub_gives_evicted_blocks_parity_and_mends_them_though_nobody_asks`, `a_rebuild_mends_a_block_that_it_must_replay`. `evicted_history_outlasts_a_store_that_is_written_over` is expected to fail.
