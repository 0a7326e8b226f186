# A new main disk was healthy before it had copied the deposits

- **Found by:** a lead from an independent test, which was then reproduced in the simulator.
- **How it showed:** The store was full. A main member with a new disk was healthy with 22 kB of the 276 kB of deposits, so an operator could have gone on to the next disk. With the store down, five real members in turn lacked nothing when `kedge wait` passed.
- **Cause:** [TV3](tv3-new-main-disks-dropped-deposits.md) had health wait only if the members' words could not be read. A full or slow store still shows those.
- **Fix:** Health also waits while the member's own word is refused, and whenever the copy has met a deposit.
- **Cost:** Such a member is healthy later, by the time of the copy.
- **Test:** `a_new_main_disk_is_not_healthy_without_the_deposits_that_a_full_store_lacks`
