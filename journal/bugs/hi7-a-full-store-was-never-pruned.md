# HI7: a retention could not free a full store

- **Found by:** an independent test of history.
- **How it showed:** All five members pruned, and nothing was deleted.
- **Cause:** Members told of their pruning only by writing to the store.
- **Fix:** A member whose word is refused keeps the words that it read, and sends `Expired` to its colleagues.
- **Cost:** A new message, so the fix needs level 4.
- **Test:** `a_retention_frees_a_store_that_takes_no_write`.
