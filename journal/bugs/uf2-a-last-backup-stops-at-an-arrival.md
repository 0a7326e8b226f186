# UF2. A last backup stops at a move whose source still runs (open)

**Found by** an independent test of the fixes of restores. With no store, a stopped shard's folders were brought. The backup warned, left out every block from a bucket's arrival on, and so lost a final 701.

A replay needs the source's block with the hand-over. It looks for that only in the store and in data folders.

No fix was tried. Bringing a data folder of the source too gives the whole shard. Starting the replay from an older backup that is past the move, or asking the source's members, might cure it.

`test_a_last_backup_follows_a_move_from_a_shard_that_still_runs` is expected to fail.
