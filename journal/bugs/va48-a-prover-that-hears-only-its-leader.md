# VA48. A prover that heard only its leader could never begin

## How it showed

**Found by** whom is not recorded. It showed while [VA47](va47-a-block-waits-for-a-stuck-prover.md) was traced.

In the trace of [VA47](va47-a-block-waits-for-a-stuck-prover.md), a follower asked for a block's endorsements for 90 s. That raised the question of what happens if all followers are so placed.
In the simulator, with every link between followers lost, the shard anchored nothing for as long as that lasted. Its leader went on committing, so nobody was elected. Nothing was lost.

## Cause

A prover needs three endorsements, and each came only from its signer. One that hears only the leader has two.
The leader replaces a slow prover only if another is free, and none was. It proves nothing itself while three followers seem fit.

## Fix

A leader that is asked for its endorsement 300 ms or more after a block was closed also sends the three that it has, as `ToShard::Endorsed`.
The prover takes them only if all three are valid signatures over the header that it has computed itself. So a member that lies gains nothing by the message.

## Cost

A new message, within version 6. None is sent unless a prover lacks endorsements that late.

Segments are not passed on. While no follower hears another, a block that is cut waits for two time-outs and is then proved whole.
In the test, the slowest credit took 5.1 s with segments, and 1.9 s with whole proofs.

## Tests

`blocks_are_proved_though_no_follower_hears_any_but_the_leader`, in `sim/scenarios/segments/stuck.rs`. Without the fix, nothing is anchored in thirty seconds, even with that of VA47.
The simulator's traitor sends the message with false signatures.

## Review

An independent review read the fix, without running an attack, and found no fault. A relayed signature replaces what was heard from its seat only once all three have been checked.

A second review read it and ran its test, and found no fault. The leader passes on only what was signed already, and a member keeps it only for a block that it holds.

A third review cut every link between the followers of three shards, with real processes under load, for twelve seconds. Payments between all pairs of shards then went through, with the links still cut.
