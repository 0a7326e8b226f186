# UJ6. One damaged checkpoint hid four sound disks from a last backup

**Found by** an independent test of backups and restores. With no store and pruned history, all five of a shard's folders were brought, and one bit was flipped in a layer of the first member's checkpoints. The backup took the shard from an earlier one, and lost 70 final payments.

**Cause:** the replay began from the first disk. With no checkpoint that loads, that is the shard's first state, and the blocks after it were pruned.

**Fix:** a replay that meets an obstacle goes on from any member's checkpoint that is past it, as for [UF2](uf2-a-last-backup-stops-at-an-arrival.md).

**Test:** `a_members_checkpoint_takes_a_last_backup_past_an_arrival_that_the_store_lacks` defends that step, with another obstacle. The case that showed the bug passed in three reruns. A test that deleted one member's checkpoints passed without the fix too, and was not kept.
