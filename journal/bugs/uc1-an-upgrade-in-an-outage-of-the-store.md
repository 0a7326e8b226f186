# UC1. An upgrade during an outage of the store left later payments at risk

- **Found by:** an independent test of recovery.
- **How it showed:** The store went down at level 3, and `kedge upgrade` succeeded. A payment then became final at level 4, its shard lost all five disks, and neither a rebuild nor a restore had it.
- **Cause:** Only blocks that are not yet final are deposited. Those that became final before the switch were a gap, which no replay can pass.
- **Fix:** The command switches only once the store has every block that was final when it began. It checks that again after the switch, and on every later run. An outage can still begin within the switch, so each member that sees the level rise deposits those of its last 32 blocks, and of its sealed ones, that the store lacks after `objects.wait_ms`. Depositing a longer backlog was not built: it can be hours of blocks, and main members no longer have their anchors.
- **Cost:** The level cannot rise during an outage of the store, and `kedge upgrade` fails during one even at level 4. Up to five members deposit the same few blocks.
- **What is left:** If the outage begins within the switch, and the switch then takes more than about 30 blocks, or all five members restart within its seconds, the risk is that of level 3 until the outage ends. The command reports that.
- **Test:** `test_the_level_does_not_rise_while_the_store_lacks_a_final_block`, `blocks_that_become_final_during_the_switch_to_level_4_are_deposited`
