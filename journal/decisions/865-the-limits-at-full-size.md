# 865. The limits at full size

## The question for many machines

**Where does a ledger of 64 shards break?** The loads are the brief's own, one merchant that is paid from every shard while a source's leader dies, proofs that lag, a region that dies and loses packets, and a million payments a second and more. Is every balance right after each, and does the ledger recover? One machine holds neither 64 provers' work nor the 4,032 channels.

This ledger has the brief's 40 million accounts, so that a census after every load takes seconds. A billion accounts follow once the changes for speed are in. Two shards on a few machines rehearse the scripts first.

## The run

**Nothing was lost, and every balance was right after every load.** All 180 million payments were credited, and no read was wrong. The ledger first breaks at its tellers, between one and two million calls a second, and it then pays less than it can.

The build was a release of 6b93d850, with the two changes to the generator that are described below. There were 256 machines with 1,650 cores, and round trips of 20, 60 and 70 ms. Members were placed as in [790](790-the-worst-shard-at-full-size.md). There were 13 verifiers, 10 hosts of SeaweedFS, 32 fronts in two regions, and 32 generators of six cores. The four generators that did worst in a trial of 3 s were swapped for spares, and one more after the first load. The hosts took 10% of the members' time, and up to 74%. Each load ran once. [The tables](../runs/results/times-6b93d850.md) and [the reports](../runs/results/full-size-6b93d850.jsonl) are kept.

Keyed loads had `--workload scatter --reads 1,1,0.01 --balance --tick-us 8000`, but the batches had no reads. Waits are credit p99, in seconds. The limit is 0.92.

| Load | Seconds | Median shard | 90% | Worst shard | Why the last was last |
|---|--:|--:|--:|--:|---|
| 600,000 by key | 40 | 1.20 | 1.31 | 2.67 | Its generator lost 53% of its time. Without that one's two shards the worst took 1.55 s, in anchoring, and had changed its leader. |
| The brief's 200,000 signed, 30% across | 25 | 0.98 | 1.12 | 1.47 | A member in the leaders' region lost 54%, and proving took 1.1 s. |
| The same to one merchant, and a source's leader is killed | 25 | 0.99 | 1.12 | 2.77 | Three generators began late. The worst of the others took 1.23 s. |
| The same as the brief's, with proofs of 4 s for 17 s | 35 | 2.65 | 3.27 | 7.87 | Half of the generators began late. The worst of the others took 4.92 s, with both members in the leaders' region short of CPU. |
| 300,000 by key, while region a fails | 70 | 2.54 | 2.97 | 3.57 | See below. |
| 1,000,000 by key | 20 | 1.34 | 1.45 | 1.63 | Verifying took 0.64 s. |
| 300,000 by key, around the next row | 45 | 6.34 | 10.6 | 16.5 | The tellers were full. |
| A surge of 2,000,000 by key | 12 | 18.7 | 26.1 | 29.5 | The tellers were full, and the generators fell behind. |
| 5,000,000 in batches | 12 | 11.9 | 14.4 | 16.6 | The verifiers were full. |

The late generators were my mistake: they had 11 to 15 s to read their payers' nonces after a census.

- **The hot merchant** took 60,000 credits a second like any other load. The shard whose leader was killed acknowledged nothing for 166 ms, and its p99 was 1.01 s.
- **Lagging proofs** made longer blocks and no pile. No member passed 350 MB, and the p99 was back at 1.0 s three seconds after the cost was.
- **A million a second** is carried within twice the limit on every shard, at 1,939 payments a second for each core that nodes and tellers used.

| Fault at 300,000 | Goal for the latest credit | Latest | p99 in the worst 5 s | In [700](700-the-full-size-under-faults.md) |
|---|--:|--:|--:|--:|
| Region a is cut off for 18 s | 5 s | **6.9** | 3.5 | 7.0 |
| It returns | 5 | 3.1 | 2.1 | 4.8 |
| It loses a fifth of the packets that it sends, for 18 s | 10 | 9.7 | 2.8 | 20.4 |

The cut took 2.1 s to reach all machines. Under loss the latest credits went by generator, and not by shard, which points at single connections to lossy tellers. No committee had over three elections.

## Where it breaks

**At the tellers.** A million a second leaves fronts 31% idle. With 2.3 million offered, they paid about 830,000, so the backlog took until the 45th second. A payment that got in took 1.8 s at p99. But callers were turned away ten million times, the steady ones as often as the surge's, and some lost that race for 36 s. Over 1% of reads failed. This is ST3 and K39 of the known issues.

**In batches, at the verifiers.** Tellers were 60% idle, and 2.5 million a second became final. The 13 verifiers were 19% idle, and spent more on receiving proofs than on checking them. The object store fell behind too, so blocks were deposited with the main members, and 61 members had its alarm when the load ended.

## Two oddities that were no bugs

- After the faults, `kedge status` said that shard 32 had no leader. It had asked during a handover of 24 ms.
- Ten seconds after the cut ended, one member warned once that the store lacked what it had last written. Its writes had timed out during the cut, so an older one probably landed late. No alarm stood afterwards. That cause was not confirmed.

## The generators

[790](790-the-worst-shard-at-full-size.md) blamed four of its nine slow shards on two generators. One asked all members for their counters every 5 s, so each part now watches its own shards. The other had filled its two threads on a slow machine, so a part now takes a thread for 20,000 calls a second, and not 50,000. Neither change was timed alone.

That was not enough. A generator that lost half its time had a lag of only 79 ms, yet its reads took 1.7 s. It handled about 29,000 packets a second through a tunnel with one thread, and by their budget the tellers' answers were two thirds of those. So a frugal teller now leaves a gap between its writes from 5,000 a second, and not from 20,000.

## A question for a few more machines

**How long are the stalls of a machine whose host steals?** The choice of leaders and provers sees only those over about 30 ms, and the simulator's theft is a guess. This machine's host is quiet, so 32 machines of seven cores, three of them busy, time a thread's naps for 10 s.

Those hosts took at most 8%, so they say nothing of a machine that loses half. On the five worst, nearly all of the lost time was in stalls under 5 ms, and none was over 20 ms.
