# 790. The worst shard at full size

## The question for many machines

[The last run](700-the-full-size-under-faults.md) could not measure the worst shard at 600,000 payments a second, or check single balances, because four of 16 generators fell behind. **With 32 generators, what is the worst shard's credit p99 over minutes, which step is to blame, and is every balance right?** One machine holds neither the accounts nor the proofs.

Machine time is left for about nine minutes of the whole cluster, with its start. So there is one load, and no fault. The scripts were rehearsed with two shards on one machine.

## The run

**The target is missed. The worst shard's p99 was 3.32 s, against 1.5. The median shard's was 1.22 s, and 55 of the 64 shards were within the target.** Over all shards it was 1.61 s, and the latest credit took 6.1 s. The run lasted 180 s, where the target asks for 300, and was made once.

All 107,992,150 payments were credited, no read was wrong, and **all billion balances were right.** To save a minute of the cluster, the fingerprint before the run was computed from the genesis, and not counted. That sum gave exactly the census of the rehearsal's ledger. With the outcomes' effect it gives `1bc18686a98ba83cefd71c2d1cf9b177`, and so did the census afterwards. `report` knows only of a counted one, so [its line](../runs/results/full-size-79eabab1.jsonl) has `balances_right: null`.

The build was a release of 79eabab1. There were 256 machines with 1,574 cores, and round trips of 20, 60 and 70 ms. Two members shared a machine of seven cores, or five in the far region. There were 17 verifiers, 10 hosts of SeaweedFS, 32 fronts of eight cores in two regions, and 32 generators of four. The generators' machines were not tried first, since there was no room for spares. The hosts took 10% of the members' time, and up to 55%.

The flags were `--keyed --workload scatter --reads 1,1,0.01 --balance --tick-us 8000`. The tick is twice the last run's, so that twice the generators send a teller no more packets. It counts in the waits. Callers sent 2% of their calls to a second teller, and diverted 3%.

## Where the time goes

Each cell gives the shard at the middle, the shard at 90%, and the last. [All tables](../runs/results/times-79eabab1.md) are kept. The rows of a teller are for tellers, and add two percentiles each.

| Step at 600,000, ms | Limit | Typical | Slowest 1% |
|---|--:|--:|--:|
| Lookup, with its tick | 20 | 61, 67, 72 | 146, 169, 187 |
| Batch, with its tick | 20 | 72, 74, 76 | 149, 164, 181 |
| Arrival to seal | 250 | 298, 298, 328 | 712, 712, 862 |
| Proving after the seal | 243 | 282, 282, 312 | 478, 538, 1,288 |
| Verifying | 20 | 24, 26, 26 | 88, 98, 165 |
| Storing | 0 | 1, 1, 1 | 72, 88, 418 |
| Anchoring | 80 | 78, 82, 135 | 185, 195, 612 |
| Credit, until the teller knows | 20 | 40, 50, 50 | 116, 122, 122 |
| **The caller's credit** | **920 at p99** | **892, 931, 1,222** | **1,221, 1,795, 3,316** |
| A balance read | 20 | 94, 110, 365 | 213, 391, 2,892 |

| Machines | Proofs | Computing | Sending | Disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Members | 17% | 7% | 16% | 1% | 10% | 49% |
| Main members | | 3% | 13% | 1% | 14% | 69% |
| Verifiers | | 9% | 15% | 0% | 6% | 69% |
| The object store | | 15% | 30% | 0% | 7% | 47% |
| Fronts | | 24% | 23% | 0% | 9% | 43% |
| Generators | | 16% | 29% | 0% | 12% | 43% |

The median shard is at 1.3 times the limit. Nodes and tellers carried 1,458 payments a second for each core that they used, and 424 for each core of their machines.

The median shard took 1.46 s in the last run, on nearly the same path for payments. So the gain is of the layout, of hosts that stole less, and of a run in which the first second weighs less. It is no gain of the ledger's.

## The nine shards that missed

| Shards | p99, s | Cause |
|---|--:|---|
| 23 and 55 | 3.32, 3.28 | Their generator's machine was about half as fast as the others, and its own lag had a p99 of 655 ms. Their members' steps were normal. Over 1% of one's statement pages failed. |
| 0 and 32 | 2.33, 2.33 | Their generator lost a quarter of its time, and is also the one that asks all 342 nodes for their counters every 5 s. Their members' steps were normal. |
| 30 | 2.80 | **Both members in the leaders' region lost about half of their time.** The proofs moved to the other three, but the lead only moved between those two. |
| 24 and 41 | 1.86, 1.84 | One member in that region lost 54%. Proving took 662 and 912 ms at p99. |
| 59 and 43 | 1.80, 1.76 | Both members in that region lost 15 to 34%. |

So four misses are the callers' and five are the ledger's, whose worst is 2.80 s. That division was made after the run, and 3.32 s is the result.

## What stands in the way

1. **A shard whose two members in the leaders' region are both slow.** A lead in the second region would cost every payment some round trips of 20 ms, which is far less than a stalled leader. That was not built: it changes when leads move, and no machine time was left to show it at this size.
2. **A read takes 94 ms, and 213 at p99.** A teller of 64 shards waits 17 ms for its tick and 44 for the slower of two members. Half of the calls also cross a region to reach their teller.
3. **Generators.** Two of 32 still spoiled four shards' figures.

The other loads of [700](700-the-full-size-under-faults.md) were not repeated.

## Did the probes deepen the collapse?

The guess was that a starved generator misses its probes of `/livez`, ends all calls to those tellers, and sends them again into the same queue. The change that was tried counts any answer from a teller as a sign of life. One shard with four tellers took 2,000 payments a second with reads, on a busy machine. The way to the tellers was narrowed to 4 Mbit/s for 4 s, and then to 15, or to 18 where it drops packets. Each cell has three runs in turn.

| The narrow link | Probes | Calls ended and sent again | p99, s | Latest, s |
|---|---|--:|--:|--:|
| Queues packets | As they are | 0, 0, 0 | 4.7, 5.3, 5.8 | 6.3, 7.3, 8.4 |
| | Any answer counts | 0, 0, 0 | 4.7, 5.2, 5.0 | 6.6, 6.2, 5.9 |
| Drops packets | As they are | 16,088, 3,802, 6,066 | 8.8, 6.6, 6.2 | 17.0, 10.5, 16.9 |
| | Any answer counts | 856, 552, 0 | 12.5, 12.3, 8.6 | 15.3, 15.2, 11.2 |

**The guess was not borne out, and the change was dropped.** Behind one queue all probes are late together, and the generator already blames itself then. Under loss the probes do end many calls, but a new connection starts without TCP's backoff, which gains more than the resends cost. A generator that is short of CPU was not tried.
