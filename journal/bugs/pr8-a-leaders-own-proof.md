# PR8. A block that a shard's leader had proved itself was never anchored over a lost link

## How it showed

**Found by** the check of the promises.

In `python -m review.promises`, at a84b6c6, the story `cuts_between_committees` cuts each member from one member of each other committee, and leaders from leaders.
Shard 0 had nothing anchored for 46 s, and shard 1 for the last 12 s. Both refuse orders after ten. Nothing was lost.

The load average was 130, but that was not the cause. Shard 2 went on throughout. As soon as the links were back, the 16 waiting blocks of shard 0 were anchored in one main block, so they had been proved long before.

## Cause

A prover sends its candidate to all five main members, and only their leader can use it. The main followers keep it, and pass nothing on. In case that link is lost, the shard's leader relays its colleagues' candidates
(`Anchoring::relay`). Nobody relayed the leader's own, and it is also the leader that sends a candidate again (`Anchoring::advance`). So every copy took the lost link.

A lead would move if some colleague could reach more nodes. Here none can, so the shard stopped for as long as the link was lost.

A leader proves only if followers are dead or slow. That is why the story had passed on quieter machines. In the simulator, one slow follower is enough, and the shard stops at the leader's first proof.

## Fix

When the leader sends its candidates again, it also repeats them to one follower, as `ToShard::Proved`. The followers take turns. A follower that gets from its leader a candidate which it already holds
sends that to the main shard over its own links. No format has changed.

Having followers pass on every candidate of the leader's at once would be quicker, but would add twenty messages to such a block on a calm ledger.

## Cost

Nothing until a proved block has waited 150 to 300 ms for its anchor. From then on there are up to eleven messages for each waiting block every 150 ms, where there were five.
Over the lost link, a block that the leader proves is anchored that much later, and 150 ms more for each turn that falls to the leader or to a dead follower.

## Tests

`a_block_that_a_leader_has_proved_is_anchored_though_it_cannot_reach_the_main_leader`, which was an expected failure. With the fix, and that of PR9, `cuts_between_committees` passed in one run.

## Review

An independent review saw the test fail without the repeat. By reading, a follower passes on only a candidate that it has checked, and only when its leader asks, so nothing loops.

A second review ran the same fault with real processes, and killed leaders under it (see [PR9](pr9-moves-over-a-lost-link.md)). No shard stopped. It did not check whether a leader proved a block.
