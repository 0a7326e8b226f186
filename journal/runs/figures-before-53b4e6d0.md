# Figures before 53b4e6d0

These stood in [the benchmarks](../../docs/benchmarks.md) until they were [measured again](../decisions/770-the-figures-of-this-version.md), or left out for want of a new run. "This version" below is a commit between 1858dafc and 53b4e6d0.

The first three sections name their builds. In the others, Kedge's figures are of commit [6f1112c0](../decisions/295-one-commit-on-one-machine.md), alone on a virtual machine with 32 EPYC cores and no AVX-512 IFMA. Signatures cost less with IFMA. Fsync, TLS and history were on, and each ledger that took payments had its balances checked or was audited. Each block's proof burns a simulated second of CPU, in four [segments](../../docs/internals/proofs.md#segments) unless it is called whole. [Load testing](../../docs/operating/load-testing.md) describes the workloads, and [the raw figures](results/one-machine-6f1112c0.txt) have every run.

## Credits under stolen CPU

`scripts/stolen.py --regions --shards 4 CASE` ran commit ec0c40e6 on 32 quiet cores, for 18 to 22 s with each of three seeds. It stops processes in random bursts, as a crowded host does. Each figure is the worst shard's credit p99, in seconds. The two rows in italics are of [an earlier commit](../decisions/570-deal-by-expected-finish.md), for 24 s.

| Case | Three runs | Target |
|---|--:|---|
| `calm` | 0.98, 1.06, 0.98 | 1.0, **missed** once |
| `calm`, with `proof.streamed = false` | *1.15, 1.14, 1.12* | |
| `leader:1:50` | *1.27, 1.15, 1.12* | 1.4 |
| `followers:3:66` | 1.17, 1.19, 1.59 | 1.4, **missed** once |
| `crowd` | 1.60, 1.28, 1.63 | 1.4, **missed** twice |
| `crowd+away` | 1.99, 1.76, 2.54 | 1.7, **missed** |

## Batches and other calls

In three runs of `scripts/keyed.py --seconds 10 batches=260000`, on one shard and 12 cores with no reads, finality p99 was 2.00 to 2.06 s, against 2.83 to 3.96 s for 1858dafc. Nodes took 34 to 35 µs a payment with their proofs, and two tellers under 5 µs. Over 60 s, a slightly earlier commit took 2.1 and 2.9 s, and 30 s in a run whose host took its cores. The target of 340,000 a second within 2 s is **missed**. [The journal](../decisions/650-a-batch-stays-in-its-bytes.md) has those runs.

`scripts/calls.py` timed the calls below on a busy machine, once or twice each and not in turn, so take them as rough. The first three are CPU time, at three sizes of block.

| Call | 1858dafc | This version | Target |
|---|--:|--:|---|
| [A refund](../decisions/662-probes.md), in plain payments | 22 to 255 | 3.1 to 3.5 | 5 |
| Reading a transfer by id, in balance reads | 12 to 89 | 2.7 to 5.9 | 3, **missed** |
| Reading an ended hold, in balance reads | 36 to 3,791 | 7 to 14 | 3, **missed** |
| Events with 1% refunds, as a share of their rate with none | 0.20 | 1.03 | 0.67 |
| [A payout file](../decisions/664-payout-files-with-many-payers.md) with 4,999 payers, in batches' CPU | 8.9 | 4.0 to 6.2 | 2, **missed** |
| Payments a second from [one Python process](../decisions/663-faster-clients.md), with asyncio | 768 | 2,738 | 2,500 |
| The same from one TypeScript process | 1,126 | 2,592 | 4,000, **missed** |

A refund or a read by id still reads a whole block if that has been evicted to the object store, or was archived before the ledger's upgrade.

## Healing

`kedge-lab scenario heal` killed two members of a shard with 16 million accounts, at 1,000 payments a second and with `heal.after_ms = 5000`. It had five copies again after 34 s, and the p99 to finality was 667 ms meanwhile, against 598 before. That is [one run](../decisions/591-spares.md) on three cores of a busy machine, with its disks in memory.

## Three regions on one machine

Four shards took 18,800 payments a second, with round trips of 20, 60 and 70 ms. Each row is one run of `kedge-lab scenario drill NAME`.

| Drill | Result |
|---|---|
| `regions` | Credit p99 is 1.16 s, and 1.18 s on the worst shard. Acknowledgement p99 is 43 ms. |
| `region-lost` | The longest credit takes 2.78 s. From the tenth second p99 is 1.65 s, and after the return 1.36 s. |
| `region-second-fault` | The shard acknowledges payments 492 ms after the survivor is started. |
| `regions-apart` | No lead moves, and the longest credit takes 1.85 s. |
| `region-lossy` | The longest credit takes 8.2 s, and no committee has over 2 elections. [Most runs on a busy machine](../decisions/289-why-bad-links-move-leads.md) **miss** the targets of 10 s and 2. |
| `regions-congested` | One committee has 8 elections, which **misses** the target of 2. The links carry less than the load, so credits take up to 39 s. |

Bytes between regions **missed** their target when they were [last measured](../decisions/202-reads-and-bytes-between-regions.md).

## Failures

Four shards with a million accounts took 5,000 payments a second. Each name is one run of `kedge-lab scenario NAME` or `scenario drill NAME`.

| Fault | Cost | Name |
|---|---|---|
| A leader is killed | Its shard pauses for 41 ms (median of ten kills), and 52 ms at worst. | `leader-killed` |
| A leader is paused, as in a power cut | Its shard pauses for 584 ms at worst, of ten. The longest credit takes 1.58 s. | `leader-paused` |
| A leader has a slow disk or CPU | From 3 s on, credit p99 is within 2% of normal. | `leader-disk`, `leader-cpu` |
| A leader runs for a sixth of the time | From 4 s on, acknowledgement p99 is no worse than normal. | `leader-throttled` |
| Followers restart in turn | Credit p99 is within 1% of normal. | `follower-restarts` |
| A zone of two seats, with every leader, falls silent for good | The longest credit takes 1.80 s. No operator is needed. | `zone-lost` |
| Clients offer four times a shard's capacity | 80% of the capacity still becomes final, which **misses** the target of 85%. | `storm`, one shard on six cores |

Failed provers, verifiers and main leaders were timed only on [an earlier build](results/drills-b3b0b9a7.txt).

## Beside release 9ce1192c

`scripts/peak.sh` ran the first baseline, the release and 6f1112c0 in turn for 11 s, with 625,000 accounts a shard. The baseline has only whole proofs. Each cell has every run in order. The host took CPU from the second and third rounds of `bulk` and of reads. CPU is that of all nodes for one payment, outside proofs.

| Load, and payments a second | Measure | 68f38c7 | 9ce1192c | 6f1112c0 | Target |
|---|---|--:|--:|--:|---|
| `bulk`, 1 shard, 300,000 | CPU, µs | Overloaded | 25.8, 34.1, 26.9 | 18.1, 23.6, 20.5 | 0.3 of the release's, **missed** |
| The same | Finality p99, s | 14.6, 21.2, 11.1 | 2.60, 5.24, 2.51 | 1.20, 1.43, 1.29 | |
| `bulk`, 1 shard, 500,000 | Finality p99, s | | | 1.76, 1.47, 11.8 | |
| `bulk`, 1 shard, 650,000 | Finality p99, s | | | 3.99, 4.14, 9.30 | 1,000,000 within 2 s, **missed** |
| `peak`, 2 shards, 60,000 | CPU, µs | 252, 254, 245 | 259, 263, 250 | 205, 203, 190 | Half, **missed** |
| The same | Credit p99, s | 2.54, 2.36, 2.60 | 1.37, 1.36, 1.31 | 1.14, 1.13, 1.13 | |
| The same, with whole proofs | Credit p99, s | | | 1.68, 1.68, 1.67 | |
| The same, with segments and a leader killed | Longest credit, s | | 1.53, 1.46, 1.39 | 1.25, 1.18, 1.22 | No worse |
| `peak`, 2 shards, 85,000 | Credit p99, s | | 9.31, 8.38, 4.54 | 1.58, 1.41, 1.41 | Twice the release's rate within 2 s, **not shown** |
| `peak`, 4 shards, 12,500 | CPU, µs | 948, 962, 933 | 438, 452, 447 | 411, 408, 399 | Half, **missed** |
| The same | Acknowledgement p99, ms | 27, 29, 28 | 21, 20, 20 | 19, 19, 19 | 10, **missed** |
| The same | Credit p99, s | 1.80, 1.86, 1.84 | 0.96, 0.96, 0.95 | 0.95, 0.94, 0.95 | 0.92, **missed** |
| Balance reads over HTTP by `scripts/reads.sh`, 16 connections | CPU for a read, µs | | 518, 500, 565 | 213, 254, 319 | 30, **missed** |
| The same, 256 connections | CPU for a read, µs | | 539, 534, 572 | 90, 94, 105 | 30, **missed** |

The builds were not compared with IFMA.

## Beside other systems

`scripts/peers/run.py` and `scripts/keyed.py` ran each system in turn on the same 12 cores, with five synced copies on one disk and 625,000 accounts. Kedge was one shard with whole proofs. There were three runs of 15 s.

Kedge's rates are those offered, which were chosen to keep p99 just within 2 s. So short a run would not show a slowly growing backlog.

| System | Payments a second | Finality p99, s | Target |
|---|--:|--:|---|
| PostgreSQL 15 | 5,448, 5,480 and 5,069 | 0.02 | |
| Kedge, a signature on each payment | 36,000 | 1.80, 1.79, 1.78 | 15 times PostgreSQL, **missed** |
| Kedge, a signature on each batch | 380,000 | 1.84, 1.84, 1.81 | Four times TigerBeetle, **missed** |
| Kedge, batches by key through two tellers | 220,000 | 1.92, 1.93, 1.87 | Twice TigerBeetle, **missed** |

PostgreSQL keeps a row locked until its standbys answer. It is faster if it does not, which is a weaker guarantee.

**TigerBeetle could not be run on that machine.** The targets go by its best [on an earlier one](peers.md), 190,000 a second. On 12 cores of a busy machine with IFMA, its build aea893f did 93,000 to 131,000 in the best 10 s of three runs. Kedge, in turn with it, did not carry the table's batches: one run had a p99 of 20 s, and five were stopped unfinished.

## Payments by key

Each row is one run of 10 s of `scripts/keyed.py`, with random keys and whole proofs, unless it says otherwise.

| Load | Result |
|---|---|
| 40,000 calls a second of one payment each, on 2,000 connections to a teller on two cores, in three runs of 15 s | Acknowledgement p99 was 126, 88 and 87 ms. The teller took 45 to 47 µs a call of the 50 that it has, so [a slower host](../decisions/292-single-calls-did-not-regress.md) falls behind. |
| One payer through three tellers, while the leader and a teller are killed | 50,000 a second became final, with a p99 of 1.65 s. Each key was paid once. |
| 3,125 payments a second on each of two shards | Credit p99 was 1,559 ms, against 1,556 ms by nonce. |
| `marketplace`, with 8,000 holds and three-way captures a second on 4 shards | Credit p99 was 1,581 ms, against 1,555 ms for as many plain payments. |

A shard with a week's 500 million keys was measured only on [an earlier build](../decisions/255-a-week-of-keys.md). Its capacity with uncached keys, and a check of an old key, have never been measured.

## Files and events

| Work | Result of one run | Script |
|---|---|---|
| Paying a file of 100,000 lines from one payer | 3.2 s, and 1.3 s when run again | `scripts/payout_file.py` |
| Following 320,000 events a second live, on four shards for 15 s | The reader got all of them, at most 2.8 s after their payments were due. Finality p99 was 1.7 s. | `scripts/follow_events.py` |

[Importing customers](../decisions/256-the-last-figures-on-one-machine.md) and [reading past events](../decisions/176-one-stream-of-events.md) were timed on earlier builds.

## A large shard

A shard had 16 million accounts and took 16,000 payments a second, in stretches of 10 s. The first four rows are for one member, in one run of `scripts/large_shard.py size`. The others are one run of its `reads`, on two such shards.

| Measure | Figure | Target |
|---|--:|---|
| Ready after it is killed | 3.2 s | 5 s |
| Ready from an empty disk | 6.8 s | 20 s |
| Peak memory, and while catching up | 2.2 and 2.7 GB | 3 GB |
| p99 of 2,000 statement pages a second, of which one member did 93% of the work | 32 ms | |
| p99 of reads, with a balance, a status and a hundredth of a page for each keyed payment | 53 to 66 ms, by kind | 25 ms, **missed** |
| Credit p99 with those reads | 3% higher | 5% |
| p99 of the same reads, with payments by nonce | 261 to 350 ms, and 45 s for a status | 25 ms, **missed** |
| Credit p99 with those | 30% higher | 5%, **missed** |
| Credit p99 under a flood of readers | No higher | 10% |

Bytes written, and the comparison with a small shard, were measured on [earlier builds](../decisions/250-a-large-shard-for-an-hour.md). There, in an hour's run, memory **missed** the limit of 3 GB under even traffic, during an audit and with a starved disk.

## Upgrading

These were timed only on earlier builds: [upgrading from 9ce1192c](../decisions/081-upgrading-in-place.md), [a rolling upgrade](../decisions/188-a-real-roll.md), and [rebuilding a shard](../decisions/181-rebuilding-a-committee.md). Replacing members with new keys can **miss** the limit of 1.5 s on credit p99.
