# TV4: a rebuild shortened the key window of a shard of 249b0461

- **Found by:** an independent test of recovery.
- **How it showed:** All machines had 720 hours, and the operator's folder had the default. The only shard was lost before it had run this build, and was rebuilt with 168.
- **Cause:** A rebuild goes by the window that the lost members left in the store, and took none for 0.
- **Fix:** With none there, the other shards' window stands in, or else the main shard's setting.
- **Cost:** If that setting is longer than the shard's was, the rebuild asks for the longer one.
- **Test:** `a_rebuilt_shard_gets_no_shorter_window_than_it_or_any_other_shard_had`
