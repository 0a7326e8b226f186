# UC2. One member without `objects.url` let blocks become final with no copy

- **Found by:** an independent test of recovery.
- **How it showed:** A replaced machine lacked the setting, had no alarm, and came to lead. Ten payments became final, the shard lost all five disks, and neither a rebuild nor a restore had them.
- **Cause:** Only a member with a store held its candidates back, and a member without one could not tell that its committee had one.
- **Fix:** From level 4, each reply to a probe says whether its sender has a store. A member that has none holds its candidates back and has an alarm, if two colleagues have one, or if one has and fewer than two deny it. It sends no candidate before any colleague has replied. As leader it deposits every block. The gate now owns the deposits, so both kinds of member use the same code. `kedge replace` and `kedge last-resort stand-in` also refuse to make such a machine, and `kedge wait --generation` does not accept one. Those are the only guard below level 4, and a main member without a store keeps no deposits.
- **Cost:** One byte in each reply. While a store is being added one machine at a time, finality can take half a second longer, since main members without one refuse deposits. Such a leader stores no base, so a rebuild replays more. For a replacement, the setting must be in the operator's folder, even if the machine gets it by `--set`.
- **What was left:** Several members without the setting could outvote those that had it. The roster now names the store, and the votes and the commands' checks are gone ([430](../decisions/430-the-policy-decides.md)).
- **Test:** `a_member_that_lacks_its_committees_store_lets_no_block_become_final_without_a_copy`, `members_that_all_lack_the_setting_deposit_their_blocks_and_say_why`
