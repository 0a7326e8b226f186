# Figures of 4a168be5 and earlier builds

These stood in [the benchmarks](../../docs/benchmarks.md) until they were [measured again](../decisions/856-the-figures-after-the-beat.md), or left out for want of a new run. [770](../decisions/770-the-figures-of-this-version.md) has their method. "This version" below is one of the commits that it names.

## Wait against load

![Wait against load, beside 1858dafc and PostgreSQL](plots/beside-1858dafc.svg)

Each dot is a run of 10 s, of commit 53b4e6d0 or of 1858dafc in turn with it, and lines join the medians.

**Single calls.** `scripts/cost.py` ran [`kedge bench`](../../docs/operating/load-testing.md) with `--keyed --workload scatter --reads 1,1,0.01`, on four shards and two tellers. At 50,000 payments a second, the worst shard's credits took 1.2 to 1.8 s, against 7.9 to 9.5 s for 1858dafc. From 62,500, over 1% of reads failed in five runs of six.

**Batches.** `scripts/keyed.py batches=RATE` ran one shard, two tellers and the load on 12 cores, with whole proofs and no reads. Finality took 1.89 to 1.94 s at 200,000 a second, and 2.1 to 2.4 s at 260,000. One run of 8932f11a for 60 s at 220,000 took 2.7 s. The target of 340,000 for 60 s within 2 s is **missed**.

**Other systems.** With five synced copies on the same cores, PostgreSQL 15 made 4,800 to 5,300 single payments a second, with a p99 under 25 ms (`scripts/peers/run.py`). TigerBeetle was not run, since the machine had no build of its server. The batches' target stands for twice its best rate on such cores, taken as 1.7 times that of 1858dafc.

## The cost of a payment with its reads

`scripts/cost.py` ran the same calls on d415f694, for 8 to 12 s. Steal was up to 6%, and a busy row's worst waits came with the most. CPU is for one payment with its reads, outside provers' threads. Status checks took as long as balance reads.

| Shards | Tellers | Payments a second | Proofs | Members' CPU, µs | Tellers' CPU, µs | Credit on the worst shard, s | Balance read, ms | Target |
|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 4 | 1 | 18,800 | 1 ms | 199 to 227 | 149 to 166 | 0.56 to 0.58 | 24 to 28 | A quarter of 1858dafc's CPU at nodes and a third at the teller, **missed** at 0.40 and 0.54 |
| 4 | 1 | 37,600 | 1 s | 136 to 146 | 98 to 109 | 1.05 to 1.55 | 33 to 293 | 1.0 s and 25 ms, **missed** |
| 4 | 2 | 62,500 | 1 s | 108 to 125 | 76 to 93 | 1.46 to 4.56 | Over 1% fail | 1.5 s and 50 ms, **missed** |
| 8 | 4 | 37,600 | 1 ms | 262 to 296 | 165 to 177 | 0.56 to 0.65 | 27 to 155 | 0.7 s, met, and 25 ms, **missed** |
| 16 | 8 | 20,000 | 1 ms | 830 to 879 | 219 to 320 | 0.63 to 1.32 | 132 to 906 | 0.7 s and 50 ms, **missed** |
| 1 | 1 | 4,700 | 1 ms | 171 to 191 | 117 to 132 | | 21 to 25 | |
| 1 | 16 | 4,700 | 1 ms | 243 to 340 | 509 to 646 | | 28 to 145 | Members take 1.3 times the row above, **missed** |

In turn with these, 1858dafc's credits took 3.9 to 10 s in the second, fourth and fifth rows, with up to 13% steal. But in the first row its median balance read was **2 to 6 ms quicker**. Calls by name cost the same as by number, in the one run of three that had no steal.

## Stolen CPU and lost regions

`scripts/stolen.py --regions --shards 4 --seconds 30 CASE` ran 8932f11a with three seeds. It stops processes in random bursts, as a crowded host does. The real host also took up to 14%, and most in `crowd`.

| Case | Credit on the worst shard, s | Target |
|---|--:|---|
| `calm` | 1.02, 0.96, 0.97 | 1.0, **missed** once |
| `calm`, with whole proofs, for 10 s | 1.70, 1.68, 1.68 | |
| `leader:1:50` | 1.22, 1.11, 1.18 | 1.4 |
| `followers:3:66` | 1.33, 1.16, 1.16 | 1.4 |
| `crowd` | 1.98, 1.57, 1.71 | 1.4, **missed** |
| `crowd+away` | 1.90, 1.74, 2.60 | 1.7, **missed** |

In `scripts/region_faults.py --seconds 30 CASE`, the leaders' region fails for 15 s and returns, under keyed load with reads. No committee should have over two elections.

| Case | Longest credit, s | Target | Most elections |
|---|--:|---|---|
| `cut` | 3.1, 2.2, 2.4 | 5 | 2, 2, 2 |
| `frozen`, one run | 2.4 | 5 | 3, **missed** |
| `lossy` | 7.8, 8.9, 10.5 | 10, **missed** once | 4, 5, 3, **missed** |

## Overload

`scripts/overload.py` added a burst of 14 s to steady callers, on 8932f11a. It checks answers, but not balances. A teller with a fifth of a core carried 2,500 payments a second with their reads. It can pay more in a burst, because it sheds reads first. The targets are 85% of the capacity, and normal waits within 10 s after the backlog could have cleared.

| Callers | Offered a second | Paid a second | Waits are normal after |
|---|--:|--:|---|
| To that teller | 7,500 | 3,400 to 5,500 | 4 s twice, and once not in 12 s, **missed** |
| The same | 12,500 | 6,300 to 8,100, against 900 in one run of 1858dafc | 4 to 5 s |
| The same through nginx, one run | 12,500 | 1,650, **missed** | 5 s |
| Batches to one shard on 10 cores, one run | 780,000 | 303,000 | 4 s |

Some steady callers waited 14 to 20 s during a burst. A slight overload is handled worst: offered 4,500, that teller once paid 2,100.

## Other calls

`scripts/calls.py` ran once on 53b4e6d0 and twice on 8932f11a. The first five rows are the CPU of teller and nodes, at several sizes of block or of run.

| Call | Figure | Target |
|---|--:|---|
| A refund, in plain payments | 2.4 to 4.5 | 5 |
| Reading a transfer by id, in balance reads | 1.8 to 4.1 | 3, **missed** |
| Reading an ended hold, in balance reads | 5.2 to 9.0 | 3, **missed** |
| A leg of an entry in one bucket, in plain payments | 0.9 to 1.9 with two legs, and under 0.5 with 16 | 1.5, **missed** once |
| A line of a payout file with 4,999 payers, in a batch's, one run | 5.6 | 2, **missed** |
| Events with 1% refunds, as a share of their rate with none | 0.84 to 0.97 | 0.67 |
| Payments a second from one Python process, with asyncio | 4,900 to 6,500 | 2,500 |
| The same from one TypeScript process | 6,000 to 6,600 | 4,000 |

A refund or a read by id reads a whole block if that has been evicted to the object store, or was archived before the ledger's upgrade.

## Signed payments

`scripts/peak.sh` ran the first baseline, 1858dafc and this version in turn for 11 s, with 625,000 accounts a shard. `peak` signs each payment, and `bulk` each batch. CPU is that of all nodes for a payment, outside proofs.

| Load | Measure | 68f38c7 | 1858dafc | This version |
|---|---|--:|--:|--:|
| `peak`, 2 shards, 60,000 a second | CPU, µs | 253 to 258 | 207 to 228 | 206 to 220 |
| | Credit, s | 2.2 to 2.4 | 1.13 to 1.20 | 1.02 to 1.11 |
| | Acknowledgement, ms | 143 to 146 | 30 to 40 | **38 to 43** |
| `bulk`, 1 shard, 300,000 a second | CPU, µs | | 21 to 26 | 21 to 25 |
| | Finality, s | | 1.20 to 1.37 | 1.21 to 1.32 |
| | Acknowledgement, ms | | 50 to 71 | **72 to 91** |

**Acknowledgements are slower than on 1858dafc.** A fourth `peak` had 16% steal, and its credits took **12 s**, against 3.4 s.

On 12 cores, `scripts/peers/run.py` carried 36,000 signed payments a second, or 380,000 in signed batches, with finality in 1.8 s, as 1858dafc did. Other runs, with 1 to 3% steal, took 6.4 and 2.2 s.

## Failures, large shards and files

Each row is one run of `kedge-lab scenario NAME`, on 8932f11a or, for the drill, 53b4e6d0.

| Name | Fault | Result |
|---|---|---|
| `leader-killed` | Five leaders are killed in turn, with 31% steal. | A shard pauses for 237 ms at worst. |
| `drill zone-lost` | A zone with every leader falls silent. | The longest credit takes 1.64 s. |
| `heal` | Two members of a shard with 16 million accounts die, with `heal.after_ms = 5000`. | It has five copies again after 24 s. Finality takes 0.86 s meanwhile, against 0.84 s. |
| `storm` | Clients offer a shard on six cores four times its capacity, signed. | 68% of the capacity becomes final, which **misses** the target of 85%. |

In two runs of `scripts/large_shard.py size`, a shard had 16 million accounts and took 16,000 payments a second. A member was ready within 3.4 s after it was killed, and 7.8 s after it lost its disk. Its memory peaked at 2.7 GB. The targets are 5 s, 20 s and 3 GB. At 2,000 a second, statement pages took 0.92 and 0.10 s, which **misses** 25 ms.

On d415f694, `scripts/payout_file.py` paid 100,000 lines in 3.7 s. `scripts/follow_events.py` followed 320,000 events a second, at most 2.9 s behind, or 10 s in an earlier run with 19% steal.
