# UC2. One member without `objects.url` let blocks become final with no copy (narrowed)

- **Found by:** an independent test of recovery.
- **How it showed:** A replaced machine lacked the setting, had no alarm, and came to lead. Ten payments became final, the shard lost all five disks, and neither a rebuild nor a restore had them.
- **Cause:** Only a member with a store held its candidates back, and a member without one could not tell that its committee had one.
- **Fix:** `kedge replace` and `kedge last-resort stand-in` refuse to make a machine without the store if two colleagues have one. `kedge wait --generation` does not accept such a machine, and `kedge status` names any such member. A plain `kedge wait` passes, since a store is added or removed one member at a time.
- **Cost:** The setting must be in the operator's folder, even if the machine gets it by `--set`.
- **What is left:** A member that is started without the setting all the same still opens the gate. A fix was built, passed the case on real processes, and was not merged, since it changes a message and came after those were frozen. Replies to probes say whether their sender has a store. A member that has none, beside two that do, holds its candidates back, and as leader deposits every block.
- **Test:** `a_machine_without_its_colleagues_store_is_not_made_and_does_not_pass_for_a_replacement`. `a_member_that_lacks_its_committees_store_lets_no_block_become_final_without_a_copy` is expected to fail.
