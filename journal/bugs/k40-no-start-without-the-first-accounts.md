# K40: a member stayed out for a damaged `accounts.bin`

- **Found by:** the known issues, and then reproduced.
- **How it showed:** With that file missing or damaged before the shard's 64th checkpoint, the member did not start, or could not use a colleague's checkpoint.
- **Cause:** Young checkpoints build on the file, and nothing could replace it.
- **Fix:** From level 4, such a member asks its colleagues for a checkpoint with every account, and starts from that. Sending the file itself would have needed a second kind of transfer.
- **Cost:** A new message. Each colleague writes one whole checkpoint, once in a run. A member with an empty data folder does not know the level, and still refuses to start, as does any below level 4. A shard with no block yet has no checkpoint to give.
- **Test:** `a_member_that_has_lost_its_starting_accounts_fetches_them_all_from_a_colleague`
