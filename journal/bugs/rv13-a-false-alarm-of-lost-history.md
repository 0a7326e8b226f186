# RV13: a false alarm of lost history, which a signature made true

- **Found by:** an independent test of recovery.
- **How it showed:** Rebuilt members called blocks lost while they fetched them. Once the loss was signed, they stopped fetching.
- **Cause:** A block was lost once four colleagues lacked it, and a signed loss was never sought in the store.
- **Fix:** A block is lost only once the shared store lacks it too, and the store is asked again whatever is signed.
- **Cost:** While the store is down, no loss is named, and a restarted member with a signed loss is not healthy.
- **Later:** The tester's script sometimes could not set up, and parity was wrongly suspected. The script makes blocks for 15 s, delays each read by 400 ms, and allows 60 s for them all. Members read 16 blocks in two such reads, so a fast machine makes too many. It passed with 332 to 787 blocks. With 1,445 and a longer limit, members were healthy after 87 s, with no alarm, and the store had no parity. The script now stops at 500 blocks. It still shows the bug on 249b0461, and passes since the fix.
- **Test:** `blocks_that_a_slow_store_has_are_not_called_lost_and_come_back_though_signed_away`.
