# U1: a slow store and five lost disks lost final payments

- **Found by:** an independent reading of the journal, and then reproduced.
- **How it showed:** Each write to the store took 2 s. Payments were answered as final, their shard lost its disks, and the rebuild said that only a restore was left.
- **Cause:** Finality waited a second for the store, and then not at all. Such a block was only on its own committee's disks. After 32 more, the main shard had forgotten its anchor too.
- **Fix:** From level 4, the leader [deposits](../decisions/321-deposits.md) each such block with three main members before its candidate goes. They add the anchor and pass both on to the store. A rebuild waits for that.
- **Cost:** A new message, and main members' disks and links during an outage. If three main members have no room, the block can be final with no copy, since payments must outlast the store. [Three holes](tp5-a-clock-opened-the-gate.md) were closed later. Below level 4 nothing changes.
- **That rest cannot be fixed.** The store is down and main members have no room, so only the shard can hold a new block. In one history its disks last, and the payment must become final. In another they are lost a moment after that. The two are the same until then. `a_block_outlasts_its_shard_though_main_members_refuse_it_and_the_store_is_down` is expected to fail.
- **Test:** `what_became_final_while_the_store_was_slow_or_down_outlasts_its_shard`, `payments_become_final_in_an_outage_of_the_store_with_two_main_members_down`
