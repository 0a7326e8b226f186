# UC1. An upgrade during an outage of the store left later payments at risk

- **Found by:** an independent test of recovery.
- **How it showed:** The store went down at level 3, and `kedge upgrade` succeeded. A payment then became final at level 4, its shard lost all five disks, and neither a rebuild nor a restore had it.
- **Cause:** Only blocks that are not yet final are deposited. Those that became final before the switch were a gap, which no replay can pass.
- **Fix:** The command switches only once the store has every block that was final when it began. It checks that again after the switch, and fails if the store has stopped in between. Depositing the backlog was not built: it can be hours of blocks, and main members no longer have their anchors.
- **Cost:** The level cannot rise during an outage of the store.
- **What is left:** An outage that begins within the switch itself is reported, and leaves the same risk as at level 3 until it ends.
- **Test:** `test_the_level_does_not_rise_while_the_store_lacks_a_final_block`
