# UC2. One member without `objects.url` let blocks become final with no copy

- **Found by:** an independent test of recovery.
- **How it showed:** A replaced machine lacked the setting, had no alarm, and came to lead. Ten payments became final, the shard lost all five disks, and neither a rebuild nor a restore had them.
- **Cause:** Only a member with a store held its candidates back, and a member without one could not tell that its committee had one.
- **Fix:** From level 4, each reply to a probe says whether its sender has a store. A member that has none holds its candidates back and has an alarm, if two colleagues have one, or if one has and fewer than two deny it. It sends no candidate before any colleague has replied. As leader it deposits every block. The gate now owns the deposits, so both kinds of member use the same code. `kedge replace` and `kedge last-resort stand-in` also refuse to make such a machine, and `kedge wait --generation` does not accept one. Those are the only guard below level 4, and a main member without a store keeps no deposits.
- **Cost:** One byte in each reply. While a store is being added one machine at a time, finality can take half a second longer, since main members without one refuse deposits. Such a leader stores no base, so a rebuild replays more. For a replacement, the setting must be in the operator's folder, even if the machine gets it by `--set`.
- **What is left:** If several members lack the setting, one of them acts as in a ledger with no store while it has heard only from the others, or from two of them and at most one with a store. Below level 4 nothing is deposited, which is U1.
- **Test:** `a_member_that_lacks_its_committees_store_lets_no_block_become_final_without_a_copy`, `one_colleagues_store_counts_until_two_others_say_that_they_have_none`, `a_machine_without_its_colleagues_store_is_not_made_and_does_not_pass_for_a_replacement`
