# U34, U38. One shard that could not answer stopped all the others

**U34 is narrowed.** U38 is fixed. Both fixes need level 4.

## How it showed

**Found by** a reading of the manual's warnings. An independent test reproduced U38.

After a loss of all power, one dead machine stopped every shard (U34). So did three main members that restarted after `kedge admit` had been interrupted (U38).

## Cause

A restarted main shard waits until every shard has shown that its disks are not old, and every shard waits for the main shard. A shard could answer only with a leader.

## Fix

[Four members testify one by one](../decisions/371-testimony.md). Five empty disks may speak for an added shard that has no anchored block.

## What is left

A dead main machine, or two dead machines of one shard, still stop all until the operator acts. A committee with a dead machine still waits for `kedge switched-off`.

## Cost

Three new messages. Old main disks are noticed later, and may sign a height again first, if two of a shard's four witnesses are old too and no other shard knows better.

## Tests

`testing/sim/src/scenarios/rollback/testimony.rs`
