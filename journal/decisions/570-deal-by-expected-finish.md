# 570. Deal by expected finish, and copy what is late

## The problem

On hosts that steal CPU, the worst shard's credit p99 was three to four times the calm one. Stopping processes in bursts showed why. A leader that woke found its provers silent, and dismissed them. It and the far member were spared while starved followers proved. Slow segments made later blocks whole, which was slower still. And one prover thread was 72% busy in calm, so there was no slack.

**The floor** in three regions is 500 ms for the seal, the proving that is left after it, and about 190 ms of round trips. That is 1,050 ms with four equal segments. [Streaming](571-streamed-proofs.md) lowers it to 930.

## What was built

One rule replaces shunning, dismissal for silence or slowness, overtaking, ranks, `keeps_pace`, `outruns`, the thrifty pace, the leader's rescue, sparing the leader, and sitting out for lag. [proofs.md](../../docs/internals/proofs.md#who-proves) describes it.

    scripts/stolen.py --regions --shards 4 --seconds 24 --seed N CASE

Worst shard's p99 in ms, on 32 cores, at 68fad9e8 with streaming, for seeds 1, 2 and 3. The machine's own host stole up to 11% during seed 1, up to 3% during seed 2, and nothing during seed 3. The first column was measured earlier, over 40 s, and not in turn with these.

| Case | 1858dafc | Now | Goal | CPU a block |
|---|--:|--:|--:|--:|
| `calm` | 1,100 | **1,035, 1,025, 1,015** | 1,000 | 1,454 to 1,470 |
| `leader:1:50` | 3,260 | 1,268, 1,150, 1,116 | 1,400 | 1,452 to 1,469 |
| `followers:3:66` | 4,430 | 1,315, **1,745**, 1,392 | 1,400 | 1,462 to 1,474 |
| `crowd` | 3,970 | **1,579**, 1,397, 1,372 | 1,400 | 1,598 to 1,606 |
| `crowd+away` | 3,380 | **1,791, 1,867, 2,347** | 1,700 | 1,662 to 1,692 |
| `leader:1:50`, `--burst-ms 200` | | 1,854, 1,648, 1,509 | | 1,447 to 1,470 |
| `crowd`, `--burst-ms 200` | | 3,282, 2,331, 2,026 | | 1,631 to 1,689 |

Bold figures miss. In so short a run, a shard's p99 is about its worst block.

## What each part gains alone

These are simulated, as in `scenarios/segments/theft.rs`: the mean p99 of eight seeds, in ms, without streaming.

| Case | The rule, one thread | Two threads |
|---|--:|--:|
| Calm | 1,088 | 1,088 |
| The leader loses 50% | 1,272 | 1,271 |
| Three followers lose 66% | 1,907 | 1,177 |
| Crowd | 1,396 | 1,351 |
| Crowd, a region away | 1,921 | 1,637 |

So members with two cores keep a long tail when three are starved: five threads then have three cores' worth, and a block needs 2.9.

- **The stolen share** comes from the member's own late timers. That needs no thread, catches `SIGSTOP`, a cgroup's throttle and a host's theft alike, and works in the simulator. It sees only stalls that outlast a tick of 25 ms. The same clock keeps a leader from counting its own pause. Neither was timed alone.
- **The second thread** needs more than idle processors in the node. On a shared machine it would only slow the first, so it is withheld while provers wait in the run queue. Stolen time is no such wait, which is why the kernel's figure is used and not the burn's length.
- **A third verifier** is asked after twice the usual wait, and never before a member has seen one. It was added for 0 to 3 of about 200 blocks in calm, and for about 20 in `crowd`.

## A leader that stalls

Nothing can stand in for it: it admits, seals, logs anchors and credits, and each needs the log. So the lead moves. The old test of speed missed such a leader twice over. Its stalls counted only if they cost more than the round trip between regions, and any calm half second ended the suspicion. Stalls of the last 3 s, less the two longest, now add five times their cost. In the simulator that took a leader that loses 50% from 1,212 to about 1,100. What is left in the table is the 2 to 3 s before it moves.

A member forgets those stalls when it loses the lead for them. Otherwise it still looked slow as a follower, and slowness that follows the lead moved it twice.

## What the design would have deleted, and stays

| Mechanism | Why |
|---|---|
| Backups of whole proofs | `followers_that_die_in_silence_one_after_another_hardly_delay_credits` allows 2,000 ms, and [048](048-lost-provers.md) shows that instant detection gives 2,200. They exist only with `proof.segments = 1`. |
| Auditions, as trials | A record that fades gives a real task back to a prover that never finishes, and the tests of liars forbid that. Only slowness that a member did not report needs one. |
| Fewer segments for full blocks | `segments_cost_no_capacity_when_blocks_are_full` |
| Whole proofs while verifiers lag | Segments make a proof longer, and so feed that overload. |

## Overload

**Copies fed it, twice.** With all five members 30 times slow, each idle one still looked fast, and one block took all five threads. A second copy now needs a member that has finished a task meanwhile, or 3 s. Then a real shard on three crowded cores, offered 20,000 a second, made one or two copies a block. A member that is itself 1.5 times slow now gets a copy only if it would end three times sooner. That rule was not run on real processes.

**The thrifty pace is not needed to bound anything.** The seal waits for threads, so blocks space themselves out: that shard sealed 0.45 a second, against 0.95 before. It made 5,900 and 7,100 payments final a second, against 6,600 and 6,800, and 11,100 and 11,400 against 7,800 and 11,400 with whole proofs. But with segments, the median wait for finality was 22 and 31 s against 16 and 17. The machine's load was over 150, so this shows only that nothing collapses. The simulator's tests of lagging proofs pass with their limits unchanged.

## A roll from 1858dafc

One shard's members were replaced under load: two followers, then the lead moved to one, then the rest. In each 6 s, 11 to 13 blocks were cut, against 10 before the first was replaced, and the audit passed. At level 4 nobody reports a capacity, so each has one thread, and nothing is streamed.

## Wrong guesses

- Counting the leader as 10% slower, to spare it, made whole proofs queue for 100 ms behind followers. It is now 25 ms of reluctance, which also leaves the shares alone.
- A gatherer that succeeded was forgiven. But it had succeeded because the colleague that it could not hear was replaced, so one cut link cost 20 timeouts in two minutes.

## What stands in the way

With a region away, every commit needs all three members, over a round trip of 60 ms, and waits for whichever is stalled. Over 40 s, `crowd+away` had **1,995, 2,074 and 2,465**. These are its steps, as the upper edges of the nodes' buckets, in ms:

| Step | `calm`, median | p99 | `crowd+away`, median | p99 |
|---|--:|--:|--:|--:|
| Proving, after the seal | 350 | 1,000 to 1,250 | 500 | 1,000 to 1,250 |
| Verifying | 30 | 50 | 30 to 50 | 200 to 350 |
| Anchoring | 100 | 100 to 200 | 350 | 750 |
| Crediting | 50 | 100 | 100 | 350 |

The calm p99 of proving is a block or two in 200, and which they are was not traced. Anchoring grows most. It is three round trips of the logs, and includes the wait for any earlier block that is late. So fewer round trips would now gain more than any rule for provers. Bursts of 200 ms on every node also bring elections.

Five more ideas for the rule were tried in the simulator, on eight seeds each, and none gained more than the seeds' noise: a quicker rise of the stolen share, pulses every 50 ms, one task's forecast for its sibling, counting a stalling member as slower than it is, and giving far members the early segments. Four of them together gained about 45 ms with three starved followers, and lost as much with a region away.

Rounds of 2 ms in place of 8 left `calm` at 1,019, 1,016 and 1,016.

## Tests that changed

| Test | Change |
|---|---|
| `only_heavy_blocks_with_room_to_grow_come_half_as_often_while_proofs_are_slow` | Deleted with the thrifty pace |
| Three in `backpressure.rs` that starved only followers | The leader would now prove it all, so it is starved too. Two starved followers must now cost no payment. |
| Two in `fallback.rs` that demanded whole proofs from slow provers | Only their limits on waits remain |
| `distance_is_not_taken_for_a_shortage_of_cpu_that_has_ended` | Renamed, without its check of the thrifty pace |
| `two_starved_members_keep_credits_within_a_second_and_a_half` | No longer an expected failure |
