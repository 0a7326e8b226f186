# K4: a second bootstrap was taken though the store had the history (narrowed)

- **Found by:** the known issues, whose argument was older than the object store.
- **How it showed:** With all disks and marks gone, `kedge bootstrap` started a used ledger again under its id.
- **Cause:** Only the disks and the marks were asked.
- **Fix:** A member without its mark asks the store for blocks of its committee, and takes no bootstrap if there are any. With no store, or one that is down, nothing can tell. The main shard's first object has 64 blocks.
- **Cost:** A start without the mark waits up to 2 s for the store.
- **Test:** `a_member_without_its_mark_learns_from_the_store_that_it_has_run`
