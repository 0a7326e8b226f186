# U7: a layer that both checkpoints share could be wrong unseen

- **Found by:** an independent reading of the journal.
- **How it showed:** In the simulator, members built further checkpoints on a damaged or wrongly written layer, and found out only at their next start.
- **Cause:** A checkpoint checked only that the layers which it inherits exist.
- **Fix:** A new checkpoint gets a trial: the reader that a start uses loads it, and its accounts are hashed against the anchored root. A failure has every account written afresh. A first fix checked only checksums, since the state cannot be held twice. A trial now loads one share of the buckets at a time.
- **Cost:** Those reads and hashes, at 4 MB a second on average, and memory for one share. Above about 32 MB of accounts a trial spans several checkpoints, and keeps its own on the disk meanwhile. So on a large shard a wrong layer is found some time after it was written, as damage is by a scrub.
- **Test:** `damage_to_a_layer_that_both_checkpoints_share_is_mended_before_a_start_needs_it`, `a_layer_that_all_five_members_wrote_wrongly_is_replaced_before_a_start_needs_it`
