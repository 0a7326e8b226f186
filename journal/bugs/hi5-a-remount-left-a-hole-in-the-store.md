# HI5: a remount left a hole in the store

- **Found by:** an independent test of history.
- **How it showed:** After a remount of two seconds at the leader, the store lacked four final blocks, with no count or alarm. A rebuild failed.
- **Cause:** A block counted as stored once its write returned, and followers took the leader's word.
- **Fix:** Each member reads each block back, between two looks at its own word in the store, and writes what is lacking. Only three words stand in for that.
- **Cost:** Five more reads of every block, and their hashing. That was not measured.
- **Test:** `blocks_that_were_written_to_nowhere_are_stored_again`.
