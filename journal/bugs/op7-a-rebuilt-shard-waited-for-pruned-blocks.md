# OP7: a rebuilt shard waited for blocks that 9ce1192c had pruned

- **Found by:** an independent test of upgrades.
- **How it showed:** A pruned ledger was upgraded and given a store. After a rebuild, all five members stayed in "filling history", and payout files failed.
- **Cause:** The new disks did not know what had been pruned, as in [HI11 and RV8](hi11-a-member-waited-for-pruned-blocks.md).
- **Fix:** That of HI11. The tester's script was run again on real processes, from a ledger that 9ce1192c made, and passed with no further change. **It is still open:** a later run on a busy machine showed the bug, and its cause was not traced.
- **Cost:** None beyond HI11's.
- **Test:** HI11's. None in the repository rebuilds a ledger that 9ce1192c pruned.
