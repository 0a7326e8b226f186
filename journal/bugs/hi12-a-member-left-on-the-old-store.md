# HI12: a member that was left on the old store raised no alarm

- **Found by:** an independent test of history.
- **How it showed:** While that member led, the new store got no blocks, and the count of unstored blocks was 0.
- **Cause:** Words of any age showed that a store was shared, and followers believed the leader.
- **Fix:** A store is shared only while three words keep up with the member's own. Followers read back for themselves, and write what is lacking.
- **Cost:** As for HI5.
- **Test:** `a_leader_that_is_left_on_a_copy_of_the_store_says_so_and_another_member_stores`.
