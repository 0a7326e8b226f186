# UF5. `kedge upgrade` took an empty mount point for a store with every block

- **Found by:** an independent test of the fix of [UC1](uc1-an-upgrade-in-an-outage-of-the-store.md).
- **How it showed:** At level 3, a shard's machines lost the store's mount, and a payment became final. Five seconds later `kedge upgrade` succeeded. The shard later lost five disks, and could not be rebuilt. Each restart opened the window again.
- **Cause:** A member read its blocks back from its own empty mount point, and counted them as stored until four looks in a row had found no colleague there. The command goes by that count.
- **Fix:** What a member has read back counts only if its last look found three members' words in the same store. Otherwise only what three have claimed counts, which is nothing after a start.
- **Cost:** In a new store, `blocks_not_stored` can be above 0 until the second look, which takes `objects.sync_ms`.
- **What was left:** A private copy of the store has the colleagues' old words, and took four looks to tell. Main members now witness each block ([431](../decisions/431-main-members-witness-each-block.md)).
- **Test:** `a_block_in_an_empty_mount_point_never_counts_as_stored`
