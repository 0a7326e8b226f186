# R2: one shard's retention stopped another's rebuild

- **Found by:** a reading of the code, and then an independent test of losses.
- **How it showed:** The rebuild of shard 1 stopped at a block that shard 0 had deleted.
- **Cause:** Replaying an adoption takes the source's block, which the source deleted by its own retention.
- **Fix:** A block that adopts a bucket is stored only once a copy of the source's block is beside it, or a base is past it.
- **Cost:** A new kind of object. Earlier builds ignore it, and delete it with its folder.
- **Test:** `a_rebuild_needs_no_block_of_the_shard_that_handed_a_bucket_over`.
