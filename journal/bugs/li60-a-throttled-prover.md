# LI60. A throttled prover does not know it, and is given a whole block

**Fixed** by [one policy](../decisions/061-one-policy.md). Timers that fire late count in a member's cost, so a throttled one finds itself slow and sits out. A proof that it has begun is overtaken. The tests that were expected to fail now pass. The rest of this file is from before that.

## How it showed

**Found by** the drills `prover-cpu` and `leader-cpu`. An independent review traced it.

[At 46ef6e74](../runs/results/drills-46ef6e74.txt) the drills `prover-cpu` and `leader-cpu` had a credit p99 of 6.0 and 5.2 s, against 1.7 s in calm.
In each, one process runs for only 25 ms in every 100, as under a container's limit on CPU. No earlier run of either is on record.
The machine was busy, but that is not the cause: the simulator gives 4.4 to 4.9 s for a follower that is stopped in that rhythm.

## Cause

A slow member is meant to find that out by its own probes, and to decline turns (`Ailment`). A throttled one sends its probes when it wakes, and has their answers before it is stopped again.
So its round trips look short, and in the simulator it never declined. The scenario that covers a starved processor delays each step by chance, which does catch the probes, and leaves proofs at full speed.

The leader learns a prover's speed only from a finished proof, and waits for a whole one for three times its cost and 3 s. So one block takes four times as long, and holds up those behind it.
After that the member sits out, unless its colleagues are slow too.

Both drills were then run once with each turn logged, and with proofs that slept, since no core was free. No member was declining turns when any was given out.
In `leader-cpu` the new leader gave its very first block to the throttled old one, and took it away after 6.7 s. In `prover-cpu` the throttled member had a second block, since the others were late as well.

It is as old as those rules, and is not due to a later fix. These are nine runs in the simulator for each row, of three followers at up to four moments:

| | the slow block begins after | longest credit | within 5% of calm from 3 s on | longest credit from 15 s on |
|---|--:|--:|--:|--:|
| as it is | 0.1 to 4.1 s | 4,854 ms | 1 of 9 | 1,568 ms |
| without the fix of [LI31](li31-patience-after-a-slow-proof.md) | the same | the same | the same | the same |
| without that of [LI25](li25-a-far-provers-turns.md) | 0.1 to 1.9 s | 4,823 ms | 1 of 9 | 1,570 ms |

So LI25's fix can put the slow block off. That makes it no slower, but moves more of its wait into the time that the drill judges.
[LI24](li24-a-prover-that-has-just-turned-slow.md) is the like for segments, where a late one is soon taken away.

## What was tried

Nothing was built. To take a whole proof away when it is overdue would shorten the wait, but not to within 5%, for the reasons of [LI10](li10-strict-targets-and-storms.md).
The member would have to notice that its timers fire late. But so do those of every member of a crowded machine, and that rule would need trying on real ones.

## Cost

With whole proofs, credits of that shard take 5 to 6 s for a while, and up to 7.6 s on the crowded machine. A new leader knows nobody's speed, so it can happen again after an election.
With segments, the longest credit in the simulator was 2.2 s, and from 3 s on they were within 5% of calm. Nothing is lost.

## Tests

`three_seconds_after_a_prover_is_throttled_credits_are_within_a_twentieth_of_calm` is expected to fail, at 4.6 s against 1.5.

## Review

An independent review traced this. Nobody else has read it.
