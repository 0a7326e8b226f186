# UC2. One member without `objects.url` let blocks become final with no copy (open)

- **Found by:** an independent test of recovery.
- **How it showed:** A replaced machine lacked the setting, had no alarm, and came to lead. Ten payments became final, the shard lost all five disks, and neither a rebuild nor a restore had them.
- **Cause:** Only a member with a store held its candidates back, and a member without one could not tell that its committee had one.
- **Fix:** None is in. One was built, and passed the case: replies to probes say whether their sender has a store, and a member that lacks its colleagues' holds its candidates back and deposits their blocks. It changes a message, and came too late for that.
- **Test:** `a_member_that_lacks_its_committees_store_lets_no_block_become_final_without_a_copy` is expected to fail.
