# RV5: one damaged object hid all older history

- **Found by:** an independent test of recovery.
- **How it showed:** With block 100 damaged, rebuilt members never fetched blocks 1 to 89, and the alarm named those.
- **Cause:** Filling always began at the end of the last gap. And nothing read a stored block until its eviction.
- **Fix:** Filling has a cursor that goes round. Members also scrub the store, and mend it from their disks.
- **Cost:** Each member reads up to 32 packs in each `objects.sync_ms`, and usually two.
- **Test:** `one_block_that_the_store_lacks_hides_no_other_from_a_rebuilt_committee`.
