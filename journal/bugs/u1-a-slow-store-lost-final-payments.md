# U1: a slow store and five lost disks lost final payments

- **Found by:** an independent reading of the journal, and then reproduced.
- **How it showed:** Each write to the store took 2 s. Payments were answered as final, their shard lost its disks, and the rebuild said that only a restore was left.
- **Cause:** Finality waited a second for the store, and then not at all. Such a block was only on its own committee's disks. After 32 more, the main shard had forgotten its anchor too.
- **Fix:** From level 4, the leader [deposits](../decisions/321-deposits.md) each such block with three main members before its candidate goes. They add the anchor and pass both on to the store. A rebuild waits for that.
- **Cost:** A new message, and main members' disks and links during an outage. [Three holes](tp5-a-clock-opened-the-gate.md) were closed later. Below level 4 nothing changes.
- **The rest** was a block that three main members refused for lack of room, which became final with no copy. That was called impossible to fix, because payments were promised to outlast any outage of the store. Final payments come first. Such a block now waits, its leader offers it again every four seconds, and raises an alarm. So payments outlast an outage only while a main member has room. A ledger whose policy has no store promises no rebuild, and its blocks do not wait.
- **Test:** `a_block_that_main_members_refuse_waits_until_one_has_room_and_then_outlasts_its_shard`, `a_block_that_main_members_refuse_is_final_once_the_store_is_back`, `what_became_final_while_the_store_was_slow_or_down_outlasts_its_shard`, `payments_become_final_in_an_outage_of_the_store_with_two_main_members_down`
