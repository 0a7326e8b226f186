# 861. Leaving a lossy region in one move

## The problem

A lossy region may cost a committee two changes of leader: away, and home. [289](289-why-bad-links-move-leads.md) and [642](642-first-blocks-bundles-and-regions.md) saw up to five. In [860](860-the-latest-credits-under-faults.md)'s rig, with loss each way, 4 of 15 committees went to the neighbour or to region c first. Some leads stayed in the lossy region for 7 to 17 s.

| Cause | Now |
|---|---|
| A member left only its worst link out of its losses, and a region has two seats. So healthy members cost half as much as the lossy ones, which is too near to tell them apart. | A second link is left out if it loses over 7.5%, and four times what the next does. |
| A slow leader took whichever heir was in step at that moment. One in region c later passed the lead to b. | Such a *makeshift* must be the only heir for 1.5 s. |
| A transfer over lossy links often fails, and the next waited 3 s. | A slow leader waits 1 s. |
| A leader that stepped down asked for votes at once, and it or its neighbour had the longest log. | A member that lags campaigns a whole timeout later, while three others do not lag. |

The last cause was not seen by itself in the rig. Its test is in the committee's own harness.

## Options that were not taken

| Option | Why not |
|---|---|
| Always go by the two best links | By estimate it hides a third more of a lone machine's 5% of loss, since a second has few losses. |
| Never pass the lead to a neighbour for speed | The neighbour is the right heir when one machine is slow. |
| Probation for a leader that an election deposes | No lead went home during the loss in any run. |

## Results

| In the rig | Committees that went straight to region b, and stayed | The last had left after, s |
|---|--:|---|
| Loss each way, before | 11 of 15 | 7.6, 4.9, 17.5 |
| Now | 13 of 15 | 5.8, 3.1, 5.6 |
| Loss of what a sends, before | 9 of 9 | 2.1, 2.7 |
| Now | 10 of 10 | 2.3, 2.3 |

**The limit is not always met.** In the last run with loss each way, two committees held real elections in the first seconds, and region c won, probably by the longest log. Priority then moved the lead to b. So one had two changes before any return home, and the other four in all. Holding the lead in c would save a change, and cost b's tellers 70 ms on every batch.

`scripts/region_faults.py --shards 2 lossy` agrees. **Two of three runs that included the return home had a committee with three elections,** and failed. Their longest credits were 7.1, 3.4 and 6.4 s. In the one whose logs were kept, a leader stepped down, two terms found no leader, and it won the third. I guessed that it had not stood back because its colleagues' reports were stale, but four shorter runs that logged every campaign showed no such case. In those, 11 of 12 committees went straight to b, and one was handed to c first.

The changes were not measured one by one.

## Cost

If only a member that lags can win an election, that takes 0.7 s longer. A slow leader whose best heir stays out of step leads for 1.5 s more.
