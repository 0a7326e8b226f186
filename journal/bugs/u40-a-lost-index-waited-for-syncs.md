# U40: a lost index came back too slowly on a busy disk

- **Found by:** an independent reading of the journal.
- **How it showed:** Indexes of 2,585 blocks were not built again after 300 s, once, on a saturated disk. That run was not repeated.
- **Cause:** By reading: indexing took turns with writing, so it waited for about 160 syncs, and for merges.
- **Fix:** After a start, nothing is written until all is indexed or the buffer is full. An index that is larger than `store.index_memtable_bytes` must still wait for the disk.
- **Cost:** A crash in that time has more to index again.
- **Test:** `a_lost_index_is_whole_again_before_any_of_it_is_written`
