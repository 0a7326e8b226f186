# 289. Why bad links move leads

[254](254-wide-links-on-real-processes.md) found that `region-lossy` and `regions-congested` miss their targets on real processes. Both are now traced. **Loss is somewhat better, congestion is as it was, and both still miss.**

The runs below had `--proof-ms 50 --accounts 200000` and 3,000 payments a second a shard, at loads of 170 to 280. They compare with each other, and not with 254.

## Congestion

`ss` showed each busy connection with about 60 KB/s, and up to 3 MB unsent. An append can be a megabyte, and heartbeats wait behind it. So the leader hears no answer for 0.7 s and steps down, and its successor gets the same load. The simulator caps that wait at 150 ms.

[A passing lane](../runs/passing-lane.patch) was built: while a backlog moves, heartbeats, votes and probes take a second connection. It was also tried with only the leaders' region congested, by widening the link between the other two. Two shards, three runs each:

| Congested | Build | Most elections in a committee | Credit p50, s | Longest credit, s |
|---|---|---|---|---|
| Every link, as in the drill | Without | 10, 7, 6 | 17, 18, 16 | 37, 37, 36 |
| | Lane | 0, 0, 0 | 10, 10, 14 | 34, 34, 38 |
| The leaders' region | Without | 4, 3, 3 | 2.2, 1.4, 4.3 | 16, 6, 19 |
| | Lane | 0, 0, 0 | 13, 14, 14 | 36, 36, 34 |

**The lane meets the drill's target, and was rejected.** Those elections are also how a lead escapes from narrow links when there is somewhere better. With the lane it stayed, and the median credit took six times as long.
Leaving probes in the queue, with the forced transfer below, gave 3 elections in the first case and a longest credit of 28 s in the second, in one run each.

A fix needs both the lane and a policy that knows how many bytes each member's links can carry. Only a leader sends enough to find that out.

One starved run of 17a45b4b never settled, and printed "1418 WRONG BALANCES; NOT ALL ANCHORED". The drill expects every acknowledged debit in the newest anchored cut, so a run that ends with blocks unanchored must print that. Its logs were not kept, so it is not shown that all 1,418 were of that kind.

## Loss

The simulator delays a lost message. Real TCP backs off: links fell silent for over 1.5 s again and again, and one carried about 15 entries a second.

1. The policy finds the leader slow after 2 to 5 s, but a transfer seldom begins. The heir falls out of step at each silence, which restarts the wait for the last orders.
2. A transfer needs the heir to get the whole log, over the same links. So most leads leave only when all three distant members happen to time out together.
3. The lossy region has the highest priority, so its members campaign first, and often win again.

| Option | Result |
|---|---|
| `TCP_THIN_LINEAR_TIMEOUTS` | Longest credit 7.8 s against 7.0, in one run each with two shards |
| The lane | 9.7, 17 and 29 s, with two shards |
| **Members that lag campaign last** | Built, for the third cause. It uses a fact that they already report. |
| That, and a slow leader tells its heir to stand without the uncommitted entries | 7.7 to 12.2 s in four runs, against 8.4 to 13.7 without. Not worth a second way to transfer. |

Nine pairs of runs with three shards, each pair side by side:

| | Longest credit, s | Most elections in a committee | Elections in all |
|---|---|---|--:|
| Before | 15.7, 13.2, 10.9, 29.4, 13.5, 23.5, 10.1, 19.2, 19.8 | 5, 3, 6, 5, 2, 4, 3, 5, 2 | 86 |
| After | 9.6, 8.5, 8.4, 13.7, 11.7, 22.9, 11.9, 12.2, 17.7 | 2, 4, 2, 3, 2, 3, 4, 4, 2 | 72 |

A lagging member still wins at times, since it has the longest log and a leader that steps down asks for votes at once. Some late elections were probably the machine's load.

`leader-loss`, whose filter 254 had rewritten, met its three targets in one run with two shards: the lead moved once, within 2 s.
