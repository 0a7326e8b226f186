# ST2. One lost disk lost final blocks for good

## How it showed

**Found by** an independent review of 38db579.

In the simulator, two members came back by checkpoint, two others crashed, and then the fifth disk was lost. Only that seat was
ever damaged, yet no member had some final blocks, and none could tell the outcome of any later payment.

## Cause

A member wrote and served a checkpoint once its own archive was synced. A colleague that installed it dropped its log, with the
entries of blocks that it had never archived durably. So a block could be on one disk.

## Fix

A checkpoint is written only when two colleagues have answered, since it was made, that their archives are synced through its
block. By induction, every block behind any checkpoint has been on three disks. Syncing after each block would not do, because a
member can log a block and not yet have applied it.

## Cost

Each checkpoint takes a round trip, and a sync of the archive on each member. There are two new messages. The log is not cut while
fewer than three archives advance.

## Tests

- `history_outlasts_one_lost_disk_after_members_have_caught_up_by_checkpoint`
- `history_outlasts_one_lost_disk_though_two_members_seldom_write_checkpoints`
- `no_checkpoint_is_written_before_three_archives_have_its_blocks_in_a_dozen_storms`, whose check is in every `kedge-lab sim` run too

## Review

An independent review read the induction, and found no gap in it. It ran a follower that reaches only its leader, which never
wrote a checkpoint. That is [ST17](st17-lonely-follower-never-checkpoints.md).

A second review read the check of the archives. It draws nothing from a run's dice and only adds a demand, so every seed plays as before.
