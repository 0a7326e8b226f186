# LD3: a shard could not be rebuilt after a signed loss

- **Found by:** an independent test of open leads.
- **How it showed:** A healthy shard with no alarm could not be rebuilt.
- **Cause:** A base was due only by the count of blocks, and a rebuild replays every block after it.
- **Fix:** A signed loss or a pruned, unstored block after the newest base has a checkpoint made and stored at once. An alarm stands until then.
- **Cost:** One more base for each such event.
- **Later:** Deposits kept the tester's script from losing any block, so it could not set up. It now removes the main members' deposits too. It shows the bug on 249b0461, and passes since the fix.
- **Test:** `a_base_is_stored_past_a_signed_loss_and_past_blocks_that_were_pruned_unstored`.
