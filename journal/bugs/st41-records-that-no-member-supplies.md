# ST41. Members that pruned left a block on one disk

**Found by** the simulator's harsh storms.

## How it showed

`kedge-lab sim --harsh --seeds 63391` failed, in a run of 60000..65000 at 61dc8030. At the end shard-0-0 was still filling its history, with the alarm "no member has records 36 to 39 of the archive".
Those blocks were lost, with one damaged disk. No balance or nonce was affected.

## Cause

In that storm seats 0, 1 and 2 keep everything, and seats 3 and 4 have a retention of a few blocks.

1. Seats 0 and 2 were down. Seats 1, 3 and 4 made blocks 36 to 39, synced them, and wrote checkpoints, as three archives allow.
2. Seats 3 and 4 pruned those blocks. A member pruned by its own setting alone, whoever else had the block. Now seat 1 had the only copy.
3. Seat 1 was replaced. Seats 0 and 2 came back, installed a checkpoint, and had nobody to ask.

So a block that three members were set to keep for ever was not on three disks. It takes members with different retentions, which the runbook advises against, but which every ledger has while a retention is being set or changed.
The main shard had the same fault.

## Fix

A member that would prune first asks its colleagues, in the new messages `WantKept` and `Kept`. A block goes only if

- three members' retentions have passed it, which is also when a replacement stops waiting for it; or
- three colleagues whose retentions have not passed it have synced it; or
- all five lack it already.

A member asks only about blocks that it has given up, and from then on never says that it keeps them. So two members cannot each rely on the other's copy. An answer names the process that asked, since a
new process may have said again that it keeps them. The rule is in `crates/host/src/replica/retention.rs`.

Waiting until all four colleagues have the block would have needed no count, but one dead machine would then stop all pruning.

## Cost

- The messages between nodes are version 8. The data folder is the same.
- A file is pruned one round of upkeep later than before. It costs four questions and four answers, and a sync of each archive that keeps it. While pruning waits, those are repeated in each round.
- With one retention on all five, a member prunes only while it reaches two colleagues.
- One or two members with a shorter retention than the rest do not prune while fewer than three others have the blocks. Their disks grow meanwhile, as the others' do.

A member that falsely says that it has given a block up counts as one more member with a short retention. It could as well set one. Speed was not measured.

## Tests

These fail without the fix, with the same alarm:

- `a_shard_loses_no_block_with_one_disk_though_two_members_prune`
- `the_main_shard_loses_no_block_with_one_disk_though_two_members_prune`
- `a_member_finds_all_of_its_history_after_a_harsh_storm`, which plays the seed. The new messages shift its draws, so its passing shows little.

`three_members_with_a_retention_prune_while_the_other_two_are_down` passed before too. `the_copy_of_a_colleague_that_has_given_it_up_too_does_not_count` and `answers_to_an_earlier_process_do_not_count` test the new rule alone.

An independent tester showed the loss on real processes with the programs of 898926de, in a shard and in the main shard, and not with the fix. With the fix no block was lost in 59 rounds of changed retentions, stopped members
and an emptied disk. The old programs lost blocks in their fourth round. Pruning went on with two members down, an old disk, a hole in all five archives, disks with no byte free, and a proxy that falsified one colleague's `Kept`.

The simulator's traitor sends both messages, but no member prunes in its storms, and its `Kept` names no real process. So no test in CI has a false `Kept` that counts.
