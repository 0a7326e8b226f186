# U7: a layer that both checkpoints share was damaged unseen (narrowed)

- **Found by:** an independent reading of the journal.
- **How it showed:** In the simulator, members built further checkpoints on a damaged layer, and found out only at their next start.
- **Cause:** A checkpoint checked only that the layers which it inherits exist.
- **Fix:** A new checkpoint is read back whole before older ones go, at 4 MB a second on average. Damage has every account written afresh.
- **Cost:** Those reads. Only checksums are checked, so a bug that wrote wrong layers would still show only at a start. Loading the chain as a test would hold the state twice, which the budget of memory has no room for.
- **Test:** `damage_to_a_layer_that_both_checkpoints_share_is_mended_before_a_start_needs_it`
