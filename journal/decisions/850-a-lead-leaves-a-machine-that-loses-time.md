# 850. A lead leaves a machine that loses time

## The problem

At full size ([790](790-the-worst-shard-at-full-size.md)), leaders stayed on machines that lost half of their time. In a later run of 40 s, 27 of the 64 first leaders lost over 27% for 2 s or more, and two leads moved. There were two causes.

- **The yardstick.** A leader was compared with the third best of its four followers. With one slow neighbour that is the far region, so it had to cost 120 ms where a sound member costs 23.
- **The measure.** Late timers show only stalls of over 5 ms. On 32 machines that lost up to 8%, nearly all lost time came in shorter ones. The stalls of a machine that loses half have not been timed.

## What was built

A node reads the kernel's count of stolen time with its other vitals. That takes 50 µs on 32 cores, five times a second. The last second's share, squared, times 400 ms, is added to its cost as leader. A member whose cost is a third lost time is compared with its **best** colleague, and at that colleague's cheapest, since the colleague's round trips meet its stalls. In three regions a leader then gives way at about a third stolen. It also counts as lagging, so it feeds nobody and campaigns last. The policy, the probation and every message are as they were.

## What it gains alone

    kedge-lab regions stolen --shards 2 --one-way --spare-cores --rate 50 --accounts 16 --verifiers 2 --seconds 30 FLAGS

Credit p99 in ms from 10 s after the theft begins: the mean of seeds 101 to 107, and the worst. Calm is 918.

| `FLAGS` | Before | Now | Moves now |
|---|--:|--:|--:|
| `--stolen 50,50` | 1,127, 1,237 | 958, 969 | 1 |
| `--stolen 50,50 --uncounted` | 1,127, 1,237 | 952, 957 | 1.4 |
| `--stolen 50,50 --burst-ms 5` | 957, 959 | 947, 949 | 1 |
| `--stolen-from-main 50,50` | 1,015, 1,039 | 949, 955 | 1 |
| `--stolen 50` | 1,004, 1,214 | 1,035, **1,257** | **0.6** |

A lead in the second region costs 30 to 40 ms. The simulator charges a leader nothing for its work, so short stalls hurt less there than they may on a real machine.

## What failed

| Option | Result |
|---|---|
| Late timers' share of the time, squared like the kernel's | A leader has more timers than a follower, so five equally starved members held seven elections. |
| The best follower at its dearest | The simulator's shard moved, but real processes mostly did not. With `members:2:50`, `scripts/stolen.py` had a p99 of 1,277 to 1,296 ms against 1,316 to 1,407, and the main shard's lead never moved. |
| Weighing late timers by eight, and not five | Elections among five equally starved members |

## What stands in the way

- **A suspicion can stick,** which is the last row above. It keeps the lowest cost that it has seen. If it began just over the bar, by the time of a sync, it holds for ever and convicts nobody. The earlier build has the same flaw. Beginning again when the leader counts as robbed delayed another transfer beyond its test's limit.
- When all five members lose half of their time in bursts of 30 ms, the lead moves 1.4 times in 40 s, and did not before. The p99 is then 1,984 ms against 1,897.
- The kernel's count has run only in the simulator, since a stopped process shows none.
