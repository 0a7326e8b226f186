# UC3. Parity mended nothing while the store took no write

- **Found by:** an independent test of recovery.
- **How it showed:** One evicted block was damaged, and the store was full or read-only. Reads of that block were refused, though its parity was sound. A restore that could only read the store failed.
- **Cause:** The mended objects were written back, and only then read.
- **Fix:** They are checked and used in memory. Members, rebuilds and restores share that read.
- **Cost:** A failed write-back is only logged. The scrub tries it again, and until then each read of that block reads its whole stripe.
- **Test:** `a_lost_block_is_read_from_parity_though_the_store_takes_no_write`
