# Performance

The **credit wait** runs from when a cross-shard payment was due to be sent until the payee can spend it.
With a block every 0.5 s and a proof of 1 s, its p99 cannot be under 1.5 s, unless the block is proved in [segments](#segments).
Every figure outside that section is with whole proofs. **Capacity** is the highest
rate with that p99 within 2 s and nothing left incomplete.

| | target | measured | |
|---|---|---|---|
| 64 shards, 40 million accounts, 200,000 a second for five minutes | credit p99 1,650 ms | 1,713 ms | **missed** |
| | acknowledgement p99 10 ms | 34.0 ms | **missed** |
| the same, while leaders lose power | no credit over 3.5 s | 2.6 s | met |
| the highest rate on 64 shards | 1,000,000 a second | 700,000 within 2 s; 1,000,000 with a p99 of 2,144 ms; 1,700,000 in the last 30 s of an overloaded run that averaged 1,212,498 | carried, but **not within 2 s** |
| [capacity of a shard](#a-shards-capacity) | twice that of 8d2f77b | 70,000 a second against 45,000 | **missed** |
| 16 shards against eight times 2 | 90% | `peak` 100%; `scatter` at most 86% | met; **missed** |
| [CPU a payment](#cpu-a-payment), outside proofs | half of 8d2f77b's | 0.56 of it with AVX-512 IFMA; 0.95 without | **missed** |
| [traffic a payment](#traffic-between-nodes), 256 shards against 64, simulated | 1.3 times | 1.22 in bytes, 1.08 in messages | met |
| | at 64, no more than 8d2f77b's | 7% fewer bytes, 6% more messages | met; **missed** |
| [8 shards on one 32-core machine](#on-one-machine) without IFMA, 25,000 a second | credit p99 1,620 ms | `peak` 1,719 to 1,740 ms; `scatter` 1,692 to 1,847 | **missed** |
| | acknowledgement p99 25 ms | `peak` 40 to 43 ms; `scatter` 41 to 52 | **missed** |
| [a member's memory](../../docs/reference/limits.md#memory), over 45 minutes of lagging proofs | 400 MB, and level | 314 MB at the peak, and level from the 25th minute; a run of half an hour, with larger blocks, was at 345 and rising | met, in the longer run |
| a member's disk, over an hour | 400 bytes a transfer | 243 bytes | met |
| [PostgreSQL and TigerBeetle](peers.md), without IFMA | 8 times; 2.5 times | 7.4 times; 2.1 and 2.3 times its best, in the two runs of three that kept within 2 s | **missed** |

The rows are of different commits, which their sections name. All but that on memory are from before the fixes in [the changelog](changes-before-9ce1192c.md), which says what those cost. Those on 64 and 16 shards are from before segments and the faster signature checks.

Unless a line says otherwise, every transfer has its own signature, each block costs 1 s of CPU to prove,
fsync, TLS and history are on, and a run lasts 60 s. After each, the audit passed, and every balance and nonce
matched the outcomes by [fingerprint](../../docs/operating/load-testing.md#on-several-machines). Each figure from virtual machines is **one run**.

**The audits of the runs on 64 and 16 shards are lost,** so the records cannot show that they passed. Nor do the records have the number
of machines or accounts, or the use of CPU. [results/README.md](results/README.md) says which file backs which figure.

The virtual machines are AMD EPYC, and members have two cores. Their traffic goes through tunnels that use
those same cores, with a round trip of 1 to 2 ms, and their speeds differ by up to two times.

To repeat a run, describe the machines in a topology with `[trial] accounts`, [start them](../../docs/operating/deploying.md),
and on generator I of N:

```sh
kedge bench --workload peak --rate 200000 --seconds 300 --part $I/$N --start-at $START --seed $START \
    --histograms part-$I.json
kedge bench-merge part-*.json --audits before.json after.json \
    --settings-from ledger/nodes/shard-0-0/node.toml --json >> runs.jsonl    # once, with all the files
```

The raw reports are in [results/](results), and `scripts/plots.py` draws the plots from them.

## Segments

Commit eeb85f9, with 5 million accounts on 8 shards, and `peak` at 25,000 a second. The 46 virtual machines were 40 members of two cores, five main members
of four, and one generator. The median machine used about 55% of its CPU, and the busiest 71%. The two modes ran alternately, for 60 s each after 5 s of warming up.
Every run in this section has its audits in [segments.jsonl](results/segments.jsonl), and all passed. Waits are in ms.

| | whole: `--set proof.segments=1` | four segments, the default | target for segments |
|---|--:|--:|--:|
| CPU a block | 1,016 | 1,448 | |
| credit p99 | 1,598; 1,593; 1,589 | 949; 948; 943 | 1,200 |
| credit p50 | 1,340; 1,338; 1,335 | 701; 699; 695 | 900 |
| credit p99.9 | 1,637; 1,631; 1,617 | 976; 970; 964 | |
| acknowledgement p99 | 10.3; 9.8; 9.9 | **11.8**; 10.6; 10.3 | within 10%: **missed** in one |
| credit p99 with one member of every committee down, one run of 30 s | 1,588 | 949 | 1,350 |
| the longest credit while a follower of each shard loses power, one run | 2,837 | 1,571 | 2,400 |

A main block anchored 1.00 headers on average, since they come 16 a second and it waits for none. In the overload below it anchored 1.14 to 1.18.

**Half an hour earlier, the same machines were slower, and two targets were missed.** These runs are of 0ee71f4, alternately with the code from before segments:

| | before, 8d2f77b | whole | four segments |
|---|--:|--:|--:|
| CPU a block | 1,011 | 1,020 | 1,446 |
| credit p99; the target for whole proofs is 1,620 | 1,619; 1,614; 1,608 | **1,630; 1,634;** 1,616 | 981; 990; 997 |
| acknowledgement p99 | 12.6; 15.6; 24.1 | 13.0; 12.5; 13.1 | **16.9; 24.7; 17.4** |

So whole proofs are no faster than they were, and segments cost acknowledgements something, most of all on a busy host.

The next table is of 1888af5, with one run of 30 s for each figure. Each cell has the credit p99, and then the CPU a block.

| | whole | four segments |
|---|--:|--:|
| as above | 1,600 at 1,007 | 975 at 1,445 |
| `proof.segment_fixed_percent=25` | the same | 1,082 at 1,741 |
| `proof.segment_fixed_percent=35`, where blocks come 1.83 a second | the same | 1,266 at 2,017 |
| `proof.cpu_us_per_transfer=200` | 1,942 at 1,307 | 1,084 at 1,744 |
| 20 payments a second a shard; the target is 1,200 | 1,545 at 1,006 | 945 at 1,435 |

Capacity is no lower. These are of 0ee71f4, with three generators and one run of 20 s each. Waiting for verdicts grew most, so more verifiers would probably raise both columns.

| a second | whole | four segments |
|--:|--:|--:|
| 260,000 | **1,935** at 1,004 | 1,311 at 1,444 |
| 340,000 | 2,128 at 1,002 | **1,797** at 1,427 |
| 420,000 | 2,908 at 1,003 | 2,746 at 1,327 |

On one machine that is short of CPU, [two overload scenarios are worse](overload.md#with-and-without-segments). Segments have not been run on more than 8 shards.

## A shard's capacity

The target is twice the capacity of 8d2f77b on the same machines in the same hour. It is **missed: 70,000 a second a shard against 45,000, or 1.6 times.**
These are all the runs of 60 s, in the order 8d2f77b, ae8d037, 8d2f77b, ae8d037. Two shards had members of two cores, with five main members of four and one generator, all with AVX-512 IFMA.
Proofs were whole, and [every balance was right](results/capacity.jsonl). Each cell is the credit p99 of one run of `peak`, in ms.

| a second a shard | 35,000 | 40,000 | 45,000 | 60,000 | 65,000 | 70,000 | 80,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 8d2f77b | 1,934 | 1,992; 1,905 | **1,977** | | | | |
| ae8d037 | | | | 2,130¹ | 1,969 | **1,988**; 2,007 | 2,202 |

¹ A busy prover was taken for silent, and [backups](../decisions/048-lost-provers.md#followers-that-die-one-after-another) raised the CPU of a block to 1,435 ms. Heavy blocks have since stopped having them.

8d2f77b was not tried above 45,000, so the ratio may be lower. At 65,000 a leader's machine still had a third of its time free. What uses up the 2 s is the size of a block: sealing it, and sending its proof.

- **On other machines, half an hour later, no run of either kept within 2 s.** 8d2f77b had 2,140 at 35,000 and 2,238 at 42,500. 74c2c02 had 2,322 at 60,000 and 2,365 at 70,000,
  and with `gateway.batch_wait_us = 0` it had 2,195 and 2,177. On the first machines that setting gave 2,617 at 70,000, in a run that backups spoiled.
- **With four segments,** in runs of 30 s, ae8d037 had 1,906 at 70,000 and 3,004 at 85,000.
- **Eight shards,** with the same five verifiers and one generator, carried 360,000 a second for 30 s with a p99 of 1,873 for `scatter`, and of 2,045 for `peak`. At 480,000 `peak` had 5,038.
  In the last of these runs the median machine used 66% of its CPU, and the generator 81%. Sixteen shards have not been run again.

## The full target

Commit 353a048, on 350 virtual machines with 880 cores: 320 members, and eight cores each for 5 main members, 9 more verifiers
and 16 generators, of which half were idle at this rate. The one setting changed was `block.group_commit_us = 4000`.
By the host's count the median machine used 57% of its CPU, and the busiest 83%.

| 200,000 a second | credit p50 | p99 | p99.9 | longest | worst shard's p99 | acknowledgement p50 | p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| `peak`, five minutes, 60,000,824 payments | 1,422 | **1,713** | 1,834 | 2,612 | 1,892 | 11.9 | 34.0 |
| `scatter` | 1,419 | 1,699 | 1,768 | 1,937 | 1,744 | 11.5 | 32.8 |
| `hot-merchant`: 60,000 a second to one account | 1,402 | 1,677 | 1,749 | 1,931 | 1,753 | 10.7 | 24.3 |
| `peak`; six shard leaders and the main leader lose power | 1,425 | 1,735 | 2,041 | **2,566** | 2,094 | 11.8 | 34.8 |

No payment was refused, declined or left unknown in these. Their reports are in [full-target.jsonl](results/full-target.jsonl), with those of the next two
sections, and their audits are lost. Four trials of 11 to 25 s came before them, with other settings or
a commit earlier, and had a p99 of 1,776 to 1,907 ms. [The journal](../decisions/032-packets-and-laggards.md) has them.

**Why the targets were missed.** The target leaves 150 ms for all that is not the interval or the proof, and a typical
payment spends 172. The largest part is that a second of CPU takes 1,057 ms, and 1,195 at the 99th percentile: the network's
tunnel runs on the prover's two cores, and the host takes some of them away. An acknowledgement makes two round trips
of 2 ms through those tunnels, and waits for a round. Even four shards had a p99 of 8 to 14 ms on these machines.
That run's record is lost, and so are the members' logs from which the stages were timed.

![Where a payment's wait goes](plots/stages.svg)

![Power losses at the full target](plots/power-loss.svg)

### Raising the rate

| `peak`, with all 16 generators | credit p50 | p99 | p99.9 | acknowledgement p99 | |
|--:|--:|--:|--:|--:|---|
| 700,000 | 1,542 | **1,867** | 2,036 | 67 | |
| 1,000,000 | 1,648 | 2,144 | 2,476 | 230 | all 60 million credited |
| 1,800,000, for 40 s | 2,628 | 15,991 | 19,153 | 14,123 | all 72 million were credited in the end |

In the last of these, 1,700,000 a second became final **from the tenth second to the fortieth,** while the backlog grew. From the first
payment to the last final, which came in the sixtieth second, the rate was 1,212,498 a second (the report's `final_per_s`).

So the capacity that we showed is **700,000 a second,** and a million is carried 7% too late. **What broke first** was CPU, in two places
at once. At 1,800,000 the slowest leaders' machines had no idle time and fell behind by up to 18 s, and about half of the generators could not
keep up either. The median leader had an eighth of its machine left, and verifiers a third. Nothing was lost, and no leader was deposed.

### The first time

Commit 23e7450 was measured on other machines of the same kind, so the two cannot be compared closely. Leaders' machines were
then at 99% of their CPU. The first ledger had 3 verifiers and rounds of 1 ms, and the second 13 and 4 ms.

| | credit p99 | p99.9 | acknowledgement p99 | |
|---|--:|--:|--:|---|
| first: `peak` at 200,000, five minutes | 1,736 | 2,091 | 34.5 | |
| `scatter`; `hot-merchant` | 1,715; 1,753 | 1,900; 1,895 | 31.2; 24.7 | |
| leaders lose power | 1,714 | 2,065 | 34.6 | the longest credit took 2,598 |
| **with 0.2 ms more proof a transfer** | 2,084 | 2,601 | 34.2 | |
| second: 200,000 | 1,666 | 2,617 | 26.2 | |
| 1,000,000 | 2,195 | never | 113.5 | generators lost links; 68,855 unknown, so balances could not be compared |
| 1,300,000 | 2,020 | 2,175 | 223.4 | all 78 million credited |

In the first ledger, fourteen members were switched off because the network had lost most of their links. A run with them on
had failed, with 382,270 of 12 million payments never taken and 192,888 unknown, since a leader that its own committee could hear
did not step down. [It now does](../decisions/029-half-broken-links.md), though only simulated links have shown that.

## Shards add speed

Commit b2b0704, with 625,000 accounts a shard. Each ledger had five main members, a verifier for every four shards
and a generator for every two, all of eight cores: 68, 104, 168 and 296 cores. At 24,000 a second a shard, the median machine
used 70% of its CPU, and the busiest, all leaders, 100%.

![Capacity against shards](plots/scaling.svg)

Credit p99 in ms, for every run. Capacity is in bold. The reports are in [scaling.jsonl](results/scaling.jsonl), and the audits are lost.

| a second a shard | `peak`: 2 | 4 | 8 | 16 | `scatter`: 2 | 4 | 8 | 16 |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 12,000 | | 1,749 | 1,785 | 1,734 | | | | |
| 22,000 | | 1,829 | 2,029 | 1,896 | | 1,853 | 2,041 | 1,928 |
| 24,000 | 1,930 | 1,846 | 1,809 | 1,883 | 1,872 | **1,999** | **1,892** | **1,947** |
| 26,000 | **1,838** | 1,920 | 1,884 | **1,935** | 1,866 | 2,710 | 2,286 | 2,275 |
| 28,000 | 2,146 | **1,897** | **1,928** | 2,046 | **1,881** | | | |

- Nothing above 28,000 was tried, so three of those capacities are lower bounds.
- `scatter` crosses shards for half of its payments on 2 shards and for 94% on 16, so a shard has more credits to make.
- On 8 shards, one member could not reach the verifiers at 22,000, and was switched off afterwards.

![Wait against load](plots/wait-against-load.svg)

## An hour

Two shards on separate machines at the target's 3,125 a second each, with a build from just before 5d8fbf0:
22,489,597 payments, each balance compared. Credit p99 was 1,627 ms and p99.9 1,671, through some 110 checkpoints in each member.
Minute by minute the p99 stayed between 1,614 and 1,671, and it ended where it began. Acknowledgement p99 was 10.2 ms.

Memory had nearly levelled: one member held 248 MiB after ten minutes, 262 after thirty and 266 after sixty.
The archive and the index came to at most 243 bytes a transfer. [hour.jsonl](results/hour.jsonl) has the waits, the memory and the audit,
but not the size on disk or the count of checkpoints.

## CPU a payment

`scripts/peak.sh` reports the CPU that all nodes use outside proofs, over 55 s of steady load. The target is half of 8d2f77b's, and it is **missed**. All runs were alternate, with whole proofs.

Most of the gain is in [signature checks](../decisions/053-cpu-a-payment.md#signatures) that need AVX-512 IFMA. On 8 EPYC cores that have it, the nodes take 0.56 of what they took,
or 0.51 with the generator counted. [Every balance was right](results/cpu-ifma.jsonl).

| `peak`, in microseconds a payment | | nodes | generator | acknowledgement p99, ms | final p99, ms |
|---|---|---|---|---|---|
| 1 shard, 25,000 a second | 8d2f77b | 131; 131; 138 | 38; 39; 41 | 46.2; 45.5; 53.3 | 1,964; 1,881; 1,973 |
| | 1db213a | **70; 76; 77** | 14; 15; 15 | 23.4; 25.3; 26.8 | 1,611; 1,621; 1,638 |

On 32 quiet EPYC cores **without IFMA,** the nodes gain next to nothing. [Every balance was right](results/cpu.jsonl) there too.

| `peak`, in microseconds a payment | | nodes | generator | acknowledgement p99, ms |
|---|---|---|---|---|
| 2 shards, 40,000 a second | 8d2f77b | 247; 232; 240 | 64; 59; 61 | 30.1; 29.0; 29.0 |
| | 1db213a | **235; 228; 227** | 40; 40; 39 | 27.3; 26.7; 26.0 |
| the same, on another such machine | 8d2f77b | 241; 228; 238 | 60; 58; 60 | 30.2; 28.2; 28.9 |
| | 60655e8 | 219; 212; 214 | 40; 38; 39 | 45.1; 44.1; 44.8 |
| 8 shards, 25,000 a second, on that one | 8d2f77b | 385; 381; 380 | 72; 74; 73 | |
| | 60655e8 | 378; 389; 387 | 54; 54; 54 | |

60655e8 paused to let batches of signatures grow, which saved a little CPU and slowed acknowledgements. 1db213a skips that pause on such processors.

## On one machine

`scripts/peak.sh 8 5000000 25000 60 WORKLOAD --proof-segments 1`, three times each and alternately with 8d2f77b, on a virtual machine with 32 EPYC cores, without AVX-512 IFMA,
that ran nothing else. Waits are in ms, in the order of the runs. Every payment was credited, and [every balance checked](results/cpu.jsonl).

| | | credit p99 | worst shard's | p99.9 | acknowledgement p99 |
|---|---|---|---|---|---|
| `peak` | 8d2f77b | 2,191; 1,825; 1,714 | 2,695; 1,900; 1,746 | 2,779; 2,061; 1,850 | 133.1; 47.4; 36.9 |
| | 60655e8 | **1,740; 1,729; 1,719** | 1,784; 1,813; 1,743 | 1,904; 1,914; 1,815 | **42.8; 40.2; 43.4** |
| `scatter` | 8d2f77b | 1,868; 1,756; 1,737 | 2,126; 1,772; 1,786 | 2,288; 1,912; 1,916 | 73.8; 59.4; 59.4 |
| | 60655e8 | **1,692; 1,847; 1,765** | 1,716; 1,957; 1,820 | 1,824; 2,136; 1,953 | **40.7; 48.9; 52.4** |
| target | | 1,620 | | | 25 |

**Both targets are missed in every run.** 60655e8 still had the pause above, and these runs were not repeated without it. The generator fell behind in the first run of 8d2f77b,
and in the last two of `scatter` at 60655e8. On another machine e7b5604 had 1,590 to 1,722 for `peak`, and 1,634 to 1,843 for `scatter`.

There is little to spare. Proofs take 16 cores and everything else 11. Each prover [claims a core](../decisions/031-sharing-one-machine.md), so the rest queue on the other 16,
and slow down when the host has other work. The host took 3 to 48 CPU-seconds from each four minutes of these runs, and the most from the first of 8d2f77b.

**Repeated on another such machine, 0eb0138 missed the target for `peak` in all three runs, and so did the commit before its fixes.** Longer headers and the rest of
[those fixes](../decisions/033-what-vouches-for-a-checkpoint.md) cost nothing that shows. These are alternate runs of the same command, with every balance checked.
**The raw records of these twelve runs are lost,** and this table is all that is left of them:

| | | credit p99 | worst shard's | p99.9 | acknowledgement p99 |
|---|---|---|---|---|---|
| `peak` | before, a249855 | 1,838; 1,725; 1,676 | 1,898; 1,773; 1,713 | 2,024; 1,921; 1,840 | 66.5; 35.2; 32.6 |
| | 0eb0138 | 1,687; 1,749; 1,672 | 1,732; 1,885; 1,872 | 1,901; 2,107; 1,940 | 32.4; 40.4; 29.0 |
| `scatter` | before | 1,736; 1,745; 1,712 | 1,779; 1,872; 1,741 | 1,887; 2,013; 1,837 | 49.8; 42.4; 41.2 |
| | 0eb0138 | 1,698; 1,767; 1,634 | 1,766; 1,809; 1,648 | 1,844; 1,979; 1,720 | 40.4; 52.1; 31.0 |

**Checkpoints** leave no mark that we can tell from that noise, which is too large to show that they leave none. These are alternate runs of `peak` at
c34563b, on a busier host, with checkpoints and without (`--set disk.checkpoint_log_bytes=4000000000`). The index's compaction was not tested apart.

| | CPU-seconds that the host took | credit p99 | p99.9 | acknowledgement p99 | p99.9 |
|---|---|---|---|---|---|
| with | 5.5; 3.5; 1.0 | 1,739; 1,736; 1,650 | 1,897; 1,859; 1,754 | 45.6; 39.6; 29.6 | 114; 63; 41 |
| without | 35.5; 0.8; 0.6 | 1,987; 1,637; 1,680 | 2,327; 1,729; 1,834 | 79.8; 29.0; 31.2 | 139; 40; 45 |

**The HTTP API, console, metrics, revocation and moving buckets did not slow payments.** These are alternate runs of
`time scripts/peak.sh 4 2500000 12500 30`, which the machine carries with ease. The CPU time includes making the ledger, checking it, and 240 s of proofs.
Work on speed landed between the two commits as well, and could hide a small cost.

| | credit p99 | acknowledgement p99 | CPU-seconds |
|---|---|---|---|
| before them, db17f4c | 1,597; 1,589; 1,589 | 19.8; 19.3; 19.4 | 555; 548; 547 |
| after, c797282 | 1,582; 1,578; 1,584 | 18.8; 18.4; 18.7 | 542; 525; 531 |

[one-machine.jsonl](results/one-machine.jsonl) has the counts and waits of the last two tables and of e7b5604, without their audits.

All 64 shards, 325 processes, also run on one machine, **with cheap proofs** of 10 ms. At 0ae536e,
`scripts/peak.sh 64 4000000 10000 60 peak --proof-ms 10` credited all 600,060 payments, with a p99 of 811 ms. Its record is lost.

## Traffic between nodes

```sh
kedge-lab traffic --shards 256 --workload scatter    # a minute or two; --json gives the record
```

This counts every encoded message between nodes, without the bytes of TLS and TCP, for 20 simulated seconds. Each shard has 625,000 accounts,
3,125 payments a second and whole proofs. **One shard and the main shard are the real code, and the other shards are stand-ins,** whose headers go through
that main shard. With 16 shards, a count among stand-ins was within 0.3% in bytes and 1.1% in messages of the count with all 16 real.
In `scatter` nearly every payment crosses shards, and in `peak` 30% do. [The records](results/traffic.jsonl) give each kind of message.

| bytes; messages, a payment | 64 shards | 256 | 1,024 | 256 against 64 |
|---|--:|--:|--:|--:|
| `scatter`, 8d2f77b | 2,569; 1.50 | 3,871; 1.72 | | 1.51; 1.15 |
| `scatter`, before [the evidence was shortened](../decisions/049-the-cost-of-a-channel.md) | 2,577; 1.63 | 3,868; 1.85 | 8,277; 2.84 | 1.50; 1.14 |
| **`scatter`, after** | 2,395; 1.59 | 2,919; 1.72 | 4,870; 2.32 | **1.22; 1.08** |
| `scatter`, after, with four segments | 3,575; 1.61 | 4,135; 1.74 | | 1.16; 1.08 |
| `peak`, 8d2f77b | 2,328; 1.49 | 3,383; 1.70 | | 1.45; 1.14 |
| `peak`, before | 2,336; 1.62 | 3,381; 1.83 | 5,226; 2.81 | 1.45; 1.13 |
| **`peak`, after** | 2,156; 1.59 | 2,568; 1.71 | 3,342; 2.31 | **1.19; 1.07** |

The target for the last column is 1.3, and is met. At 64 shards the target is to be no worse than 8d2f77b. The bytes are 7% fewer, but **the messages
are 6% more, which misses it.** The [probes that find a slow leader](failover.md#a-leader-is-slow) have since added 0.13 a payment, and standing pulls save only 0.03.
The log is 1.36 of the 1.59, at one round every 2 ms.

| connections of one node, in and out | 64 shards | 256 | 1,024 |
|---|--:|--:|--:|
| a follower uses, under `scatter` | 31 | 31 | 31 |
| a leader uses | 148 | 532 | 2,068 |
| stand by, used or not | 656 | 8 | 8 |

A ledger of up to 64 shards (`links.standby_shards`) keeps a link between any two nodes, because some networks take seconds to wake an idle route.
In a larger one only the links of a committee's log stand, and any other is closed after a minute without a message. There a new leader has to dial the other
leaders. **That has not been timed between machines.** Main members and verifiers hear from every shard, so their connections still grow in step with the ledger.

## What would limit 1,024 shards

The first row is counted as above. The rest is arithmetic on measured costs, at 3,125 payments a second a shard, and has not been run. The costs of the main leader and
of verifiers are [of a82337f](../decisions/013-where-verification-runs.md), and have no raw record.

| | measured | at 1,024 shards |
|---|---|---|
| **Channels** | Each further shard costs a block 4.3 kB in all, and 1.2 messages. | A payment takes 1.6 times the bytes that it does at 64 shards with `peak`, and twice with `scatter`. A leader hears from every other twice a second, and checks three signatures on each bundle as it comes. |
| The main leader | 0.4 cores at 256 shards, on one thread. | Four times the headers, and each main block lists four times the shards: more than that thread has. |
| Verifiers | 28 ms of CPU and 1 MB a proof, twice. | 115 cores and 4 GB a second, spread over as many as are added. |
| Buckets | 64 a shard. | 4 a shard, too few to even out a hot one. |

The remedy for the first is to have untrusted relays gather the bundles of one main block for each destination, which would save messages and signatures, though
few bytes. For the second, it is to keep the tree of every shard's newest header from block to block.
