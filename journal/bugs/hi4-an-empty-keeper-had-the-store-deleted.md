# HI4: an empty member with no retention had the store's history deleted

- **Found by:** an independent test of history.
- **How it showed:** The one member with no retention started empty while the store was away. The leader then deleted blocks 1 to 256.
- **Cause:** The member pruned what no colleague had, without asking the store, and published that as the fifth consent to deleting.
- **Fix:** A record is lost only once the shared store lacks it too. A member's word consents only to what its own retention has passed, or the store lacks.
- **Cost:** None.
- **Test:** `a_keeper_that_starts_empty_without_the_store_has_nothing_deleted`.
