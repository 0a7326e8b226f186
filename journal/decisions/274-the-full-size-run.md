# 274. The full-size run

## The question for many machines

**Do 64 shards with a billion accounts, in three regions, carry 300,000 and 600,000 keyed payments a second with their reads, with credit p99 within 1.5 s on the worst shard? What do a lost and a lossy region cost, and what breaks first above a million?**
The accounts alone need 600 GB of memory, and the proofs 185 cores. [Eight shards](273-calls-to-payees-shards.md) cannot show the main shard's load, the 4,032 channels, or the worst of 64.

## The answer

**They carry both rates, and miss the wait at both.** All 359,998,471 payments were credited, and every balance was right. Neither fault kept within its limit on the worst shard.

## The machines

The build was 71e6aae3, with default settings and no object store. All 235 machines were virtual EPYCs with IFMA, whose network runs through tunnels on their own cores.
Two members of different shards shared each machine of four cores. Four main members had eight cores, and the fifth and six verifiers had four.
Each shard's payers had one front of eight cores, with one teller and one generator, so **calls were routed by payer, and had no other teller to go to.** Fronts were as near as zone a, and no fault was aimed at them.

**The hosts were crowded.** They took 6 to 13% of the median machine's time. Wherever it was sampled, 12 to 27 of the members' 160 machines and 3 to 10 fronts lost over a quarter, and the worst lost two thirds. One front was replaced for that after the first run.

## Results

Each row is one run, in the order in which they ran. All but the first have round trips of 20, 60 and 70 ms, keys and reads. Waits are in seconds.
The last column counts the CPU that nodes, provers, verifiers and tellers used. Their machines, with the generators', had 1,212 cores.
[The reports](../runs/results/full-size-71e6aae3.jsonl), [each shard's waits](../runs/results/full-size-71e6aae3-by-shard.jsonl) and [the censuses](../runs/results/full-size-71e6aae3-censuses.jsonl) are kept.

| Run | A second | Seconds | Credit p50 | p99 | Median shard's p99 | Worst shard's | Longest | A second a core |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `peak`, signed, no delay | 200,000 | 30 | 0.84 | 1.23 | | 2.21 | 2.5 | 662 |
| Calm, begun a minute late | 300,000 | 300 | 1.21 | 58.9 | | 66.1 | 97.8 | |
| Zone a cut off from the 16th second to the 46th | 300,000 | 85 | 1.33 | 30.3 | 2.83 | 82.9 | 91.3 | |
| Calm | 600,000 | 120 | 1.24 | 3.72 | 1.95 | 6.94 | 10.7 | 1,307 |
| Zone a loses a fifth of its packets each way, from the 8th second to the 38th | 300,000 | 60 | 1.68 | 5.60 | 4.43 | 8.63 | 12.4 | |
| 200,000, with 50,000 to one payee, and 50,000 from one payer in batches of 32 | 300,000 | 30 | 1.09 to 1.29 | 1.75 | | 2.78 | 3.0 | 744 |
| Calm | 1,000,000 | 30 | 1.83 | 44.3 | 2.96 | 58.7 | 61.0 | |
| Calm | 1,300,000 | 15 | 2.81 | 31.3 | 4.30 | 43.0 | 46.3 | |
| Calm | 300,000 | 300 | 1.09 | 2.25 | 1.55 | 7.04 | 9.9 | 752 |

- **The worst shard misses 1.5 s by far.** In the last run 28 shards met it, and 63 had no credit later than 3.9 s. The likely cause is the hosts: a prover needs three quarters of a core, and some machines had less than that for each member. It was not traced shard by shard, so it is not shown that the choice of provers did all that it could.
- **The lost region.** On 58 shards no credit was later than 5 s, and on five more none was later than 7.1 s. The last shard had a leader again within 2 s, but its front lost 57% of its time to the host and never worked off its backlog until the load ended. Its teller logged that too many calls were reset before it had accepted them. So **a teller that is short of CPU recovers badly,** and that was not mended.
- **The lossy region.** On 63 shards no credit was later than 10 s.
- **What broke first was the fronts.** At a million, ten generators ended over 5 s late, and nine of those had lost 23 to 58% of their time. Fronts were 81% busy, members' machines 72%, and the main members' 51%. The other 54 shards had no credit later than 10 s. The ledger's own limit was not found.
- **Reads** at 300,000 had a p50 and p99 of 61 and 579 ms for a balance, 144 and 863 for a status, and 72 and 759 for a page. On the worst shard over 1% failed.
- Members peaked at 2.6 GB.

The target's hour at 300,000 was run for five minutes, its five minutes at 600,000 for two, and its minute at a million for half. Not run: 50,000 all day, calls to any teller, an object store, and a rolling upgrade.

## What went wrong with the run itself

- The first run at 300,000 was given a start time that had passed by a minute when the generators got it. So it began with a backlog of 18 million payments, and had worked that off a minute later. In its last three minutes p99 was 1.6 to 1.9 s. It was run again at the end, and both are shown.
- A census followed each of the first three runs, and the last. Three others each lost one or two shards to the default timeout of a minute, and two were left out for time. So the last census covers six runs together. The script now allows ten minutes.
