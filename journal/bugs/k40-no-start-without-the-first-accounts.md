# K40: a member stayed out for a damaged `accounts.bin`

- **Found by:** the known issues, and then reproduced.
- **How it showed:** With that file missing or damaged before the shard's 64th checkpoint, the member did not start, or could not use a colleague's checkpoint.
- **Cause:** Young checkpoints build on the file, and nothing could replace it.
- **Fix:** From level 4, such a member asks its colleagues for a checkpoint with every account, and starts from that. That needs a leader, so it now [copies the file itself](tt1-no-leader-without-the-first-accounts.md) first.
- **Cost:** A new message. Each colleague writes one whole checkpoint, once in a run. Below level 4 the member still stays out.
- **Test:** `a_member_that_has_lost_its_starting_accounts_fetches_them_all_from_a_colleague`. `below_level_4_a_member_starts_without_its_starting_accounts` is expected to fail.
