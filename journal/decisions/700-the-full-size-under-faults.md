# 700. The full size under faults

## The question for many machines

[The last run](610-where-the-time-goes.md) was calm, and its generators shared machines with tellers. **With generators on machines of their own, how much of the 400 ms outside the ledger is left, and in which stage of a teller? And what do a lost region, a lossy region and hot accounts cost at 64 shards?** The only run of those faults at this size took 91 s to recover, and one machine cannot hold it.

Two shards on a few machines rehearse the scripts first.

## The rehearsal: callers waited for a dead teller

Two shards had 14 machines, at 9,375 payments a second with reads. Region a was cut off with one of the two tellers. The ledger had new leaders in 0.9 s, but the latest credit took 13.6 s. A machine that is cut off closes no connection, so its open calls waited out the generator's 12 s, and only 5% of calls may be hedged. The balancer also avoided at most a quarter of the tellers, where a region has half.

`--balance` now does what a balancer's health check does. It asks for `/livez` every 400 ms, and after two misses it ends a teller's open calls and resends them. That takes no budget, since the first attempt is over. On one machine, with one of two tellers stopped for 8 s at 500 payments a second, the latest answer fell from 8,704 ms to 723, in one run each. Probing with reads was rejected: they also fall silent at every teller while the leaders are elected.

The rehearsal also showed that a read took 58 ms inside a teller in the leaders' region, with only two shards. So ticks were not the only cause of slow reads.

## The first run

The build was 9c42cfac with the probes of abf3bceb, optimised in 64 units. Its path for payments is nearly that of the last run, with histograms in the teller. There were 249 machines with 1,784 cores: members as before, 24 verifiers, 12 hosts of SeaweedFS, 32 tellers of six cores, and 16 generators of eight. **Half of the tellers were in region b,** which costs their calls 40 ms or more, but lets a region die. Generators and the store were beside region a, and outlived it. The hosts took 17% of the members' time, and up to 65%.

Every payment was credited, no read was wrong, and a census at the end found all billion balances right. [The tables](../runs/results/times-abf3bceb.md) and [the reports](../runs/results/full-size-abf3bceb.jsonl) are kept.

| Load, with reads, `--balance --tick-us 4000` | Seconds | Credit p50, median shard | p99, median shard | 90% | Worst shard | Worst in the last run | Limit for p99 |
|---|--:|--:|--:|--:|--:|--:|--:|
| 300,000 | 25 | 1.16 s | 2.06 | 2.29 | 2.90 | 3.12 | 0.92 |
| 600,000 | 30 | 1.18 | 1.96 | 2.23 | **2.51** | 5.17 | 0.92 |

**The worst shard's wait at 600,000 halved, with hardly a change to the ledger.** The run does not say how much of that is the generators' own machines, the larger store, or hosts that were a little less crowded. The 400 ms outside the ledger became about 250.

| Stage in the median teller, p50 at 600,000, ms | Waiting for a tick | Until answered | Of that: on the wire, at the member, and held there |
|---|--:|--:|---|
| Key lookup | 25 | 73 | 39, 3 and 12 |
| Batch | 10 | 85 | 44, 36 and 1 |
| Credit, once final | | 89 | 40, 3 and 20 |
| A read | 9 | 99 | 34 to 37, 35 and 1 |

The wire should take about 12 ms. It includes the queues at both ends, and fronts carried about 55,000 packets a second, which is near all that their tunnels can. Callers made over half of those. So a generator's threads now each call a group of the tellers, and not all of them.

Four of the six slowest shards at 300,000, and three at 600,000, owed it to the object store, even with twice its hosts. The first block after idle was proved whole, which alone is over 1% of a run this short.

### Faults, at 300,000

| Fault | Goal for the latest credit | p99 in the worst second | Latest | At the last try |
|---|--:|--:|--:|--:|
| Region a is cut off for 20 s, with half of the tellers | 5 s | 8.5 s | 12.3 s | 91 s |
| It returns | 5 | 3.3 | 4.6 | |
| Its machines lose a fifth of the packets that they send, for 18 s | 10 | 8.0 | 17.7 | |

- **The cut was not sharp.** It reached the callers and the store 2.5 s before it reached the members, so the wait counts from the first. New leaders came 0.8 s after the last. Then 1% of payments waited 6 s more, and a second stall followed, in storing, verifying and anchoring.
- **One generator's machine lost half of its time,** and fell 3 s behind. Under loss, its p99 in the worst second was 10.9 s, and no other's was over 7.8.
- A committee had up to four terms. One election was forced. The others were handovers of a few dozen milliseconds: back to region a, and away from it again.

I first took the 4 s between the cut's command and the elections for a slow failure detector. The times at which links timed out showed otherwise.

## The question for a second run

**What do shorter trips through tellers, preloaded proofs and hedged deposits gain at full size, and which load is now the hardest: a million a second, hot accounts, or a lost region?**

## The second run

The build was a release of bacd126f. Fronts had eight cores, the store's index had a host of its own, and 10 of the 24 verifiers were in region b: 249 machines with 1,852 cores. The hosts took 11 to 17% of the members' time. Each load ran once. [The tables](../runs/results/times-bacd126f.md) and [the reports](../runs/results/full-size-bacd126f.jsonl) are kept.

**The median shard now meets the target, at 1.46 s for 600,000 a second. The worst shard does not, and this run could not measure it, because generators failed.** At 600,000, four of the 16 fell 5 to 72 s behind, on machines that lost 34 to 59% of their time. Two of them left 1.6 million payments unsent or refused, and 103,048 with no known outcome. So the census could check only the anchored roots and the supply, which were right. **Single balances were not checked.** No read was wrong.

Each generator has the payers of four shards. The last three columns leave out the shards of generators whose own lag had a p99 over 50 ms. That choice was made after the run, and the first columns are the result.

| Load, with reads | Seconds | Credit p50, median shard | p99, median shard | Worst shard | Shards left | Their p99 at 90% | Their worst |
|---|--:|--:|--:|--:|--:|--:|--:|
| 300,000 | 30 | 0.93 s | 1.35 | 8.48 | 60 | 1.46 | 2.11 |
| **600,000** | 60 | 0.96 | **1.46** | **Never** | 48 | 1.65 | **2.74** |
| 1,000,000 | 20 | 1.05 | 1.51 | 14.0 | 56 | 1.72 | 1.99 |
| 200,000, beside a hot payer and a hot payee | 20 | 0.94 | 1.33 | 1.85 | 60 | 1.63 | 1.85 |
| 200,000 signed, with no tellers or reads | 20 | 0.75 | 1.04 | 2.27 | 60 | 1.12 | 2.27 |

The limit for p99 is still 0.92 s, so the median shard is at 1.6 times the limit, and the worst that was measured at 3.0. One generator could not connect for the hot accounts, so that row lacks four shards. The hot payer's own p99 was 2.7 s, and the hot payee's 2.0.

| Step at 600,000, median shard, ms | Limit | Typical: first run, and now | Slowest 1%: first run, and now | Slowest 1% on the last shard, now |
|---|--:|--:|--:|--:|
| Lookup, with its tick | 20 | 98, 68 | 233, 157 | 575 |
| Batch, with its tick | 20 | 95, 74 | 225, 174 | 617 |
| Arrival to seal | 250 | 298, 298 | 712, 712 | 738 |
| Proving after the seal | 243 | 298, 298 | 1,088, 1,138 | 1,262 |
| Verifying | 20 | 88, 24 | 342, 98 | 512 |
| Storing | 0 | 1, 1 | 588, 92 | 185 |
| Anchoring | 80 | 92, 78 | 298, 195 | 432 |
| Credit, until the teller knows | 20 | 89, 48 | 235, 122 | 310 |
| A balance read, at the caller | 20 | 161, 112 | 446, 415 | Never |

The rows of a teller are for the median and the last teller, and add two percentiles each. Proving's slowest 1% includes the small blocks before and after the load, which are proved whole: the signed load had the same 1,138 ms there, while its callers' p99 was 1,043.

| Machines at 600,000 | Proofs | Computing | Sending | Disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Members | 15% | 6% | 15% | 1% | 14% | 49% |
| Main members | | 4% | 13% | 1% | 22% | 60% |
| Verifiers | | 7% | 11% | 0% | 9% | 72% |
| The object store | | 12% | 24% | 0% | 15% | 48% |
| Fronts | | 26% | 20% | 0% | 19% | 34% |
| Generators | | 17% | 19% | 0% | 25% | 37% |

At a million a second, nodes and tellers carried 1,176 payments a second for each core that they used, and 598 for each core of their machines.

| Fault at 300,000 | Goal for the latest credit | Latest | Without the one generator that lagged: latest, and p99 in the worst second |
|---|--:|--:|--:|
| Region a is cut off | 5 s | 7.0 | 7.0, and 5.4 |
| It returns | 5 | 4.8 | 4.8, and 2.3 |
| It loses a fifth of its packets | 10 | 20.4 | 12.6, and 5.0 |

While region a was away, credits took 1.5 s, and a few took 5.1. One committee had five terms.

## What stands in the way

1. **Measuring the worst shard.** A generator that loses half its time, or whose tunnel does, makes four shards look slow. Use 32 generators, and try each one's machine before the run. The probes of `--balance` may have deepened those collapses, since a starved caller that misses some probes resends those tellers' calls. That was not tested.
2. **Machines that stall.** The slowest of the other shards had a member that lost 20 to 60% of its time, and owed their tails to different steps. No one step is to blame now.
3. **A read takes 112 ms,** of which the teller has 82: 15 for a tick, 27 for a read round, and the rest on links and for the slower of two members. Half of the calls also cross a region to reach their teller.
4. **Lossy regions.** The latest credits under loss were not traced.
