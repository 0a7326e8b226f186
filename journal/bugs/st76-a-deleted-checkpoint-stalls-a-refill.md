# ST76. Deleted checkpoints stalled a colleague's refill

## How it showed

**Found by** an independent tester. It was then reproduced on real processes and in the simulator.

The newest checkpoint was deleted at four running members of an idle shard, and the fifth was started on an empty folder. A minute later it was still asking each of them in turn for a checkpoint.
Nothing was lost. The wait ends when a colleague's next checkpoint falls due, which on an idle ledger is a whole pass of the scrub away.

## Cause

A member lists its checkpoints in memory. When asked for one whose file was gone, it said nothing, as it does for a chunk past the end. It kept the checkpoint in its list, and so saw no need for another.

## Fix

A listed checkpoint that has no first chunk is treated as a damaged one is. The member logs an error, takes it off the list, and makes another at once.

## Cost

If another node's folder is mounted over a running member's, a colleague's request now has that member write a checkpoint there. Before, it did so only when one fell due ([ST56](st56-another-folder-was-given-our-identity.md)).

## Tests

`an_empty_member_is_refilled_though_its_colleagues_newest_checkpoints_were_deleted` deletes the newest one or two, in a shard and in the main shard. It failed without the fix.
With the fix, the first case took 4 s on real processes.

## Review

An independent tester deleted checkpoints at four running members and emptied the fifth, six times on real processes: the newest, all of them, and again and again under load, in a shard and in the main shard.
Each refill took under 5 s. With the earlier program, the first had not ended after 40 s. No member exited, and on an idle ledger none went on making checkpoints. All ten nodes were killed and started three times, and the books of 5,392 orders were right.
The log is still cut only behind the second checkpoint of the list, and a shorter list cannot move that forward. The tester found the cost above, and did not run the simulator's test without the fix.
