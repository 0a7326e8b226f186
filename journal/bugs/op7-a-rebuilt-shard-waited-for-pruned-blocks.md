# OP7: a rebuilt shard waited for blocks that 9ce1192c had pruned

- **Found by:** an independent test of upgrades.
- **How it showed:** A pruned ledger was upgraded and given a store. After a rebuild, all five members stayed in "filling history", and payout files failed. [HI11's fix](hi11-a-member-waited-for-pruned-blocks.md) seemed to end it, but it still showed on a busy machine.
- **Cause:** A dump of the members' words showed `pruned` at 120 before the rebuild and 0 after it, with `checked` still at 120. An empty member repeats only what all five words say is pruned, so one word that it cannot read makes it say 0. The likely reason for that is a roster which lacks a colleague's new key at first. The others followed it, and took the 120 blocks for evicted.
- **Fix:** A word that cannot be read takes nothing back. Two more ways to the same state were closed. A rebuild counts as pruned what three members had pruned and the store never had. And a member that keeps more no longer takes three colleagues' word that blocks which they pruned are stored.
- **Cost:** A rebuild reads a few more blocks.
- **Test:** `a_rebuilt_committee_learns_what_was_pruned_though_one_word_is_unreadable_at_first`, `a_rebuilt_committee_does_not_wait_for_blocks_that_only_a_lost_keeper_had`, `a_keeper_stores_what_its_colleagues_pruned_and_passed_over`
