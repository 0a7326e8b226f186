# 610. Where the time goes at full size

## The question for many machines

**With 64 shards, a billion accounts, three regions, an object store and calls to any teller, which step of a payment takes the time, what are the machines doing meanwhile, and why are the slowest shards slow?**
[The last full-size run](274-the-full-size-run.md) had no store, was routed by payer, and could trace none of its tails. One machine cannot hold the accounts, the proofs or the 4,032 channels.

Two shards on a few machines rehearse the scripts first.

## The run

The build was 4e87faf6, optimised in 64 units and not as a release. It had framed links, read rounds on appends and the teller's own HTTP/2, but the old status checks and the old rules for provers. So this is no picture of 1858dafc, which could not carry calls to 24 tellers even [on four shards](206-rehearsing-the-full-size.md).

There were 241 virtual machines with 1,752 cores, and round trips of 20, 60 and 70 ms. Two members of different shards shared each machine of eight cores. Main members had eight cores, and six more verifiers four. SeaweedFS ran on six machines. Each of 64 fronts had six cores, a teller and a generator, in the leaders' region.
Each machine's network is a tunnel on one thread of its own. **The hosts took 12 to 23% of the members' and fronts' time on average, and up to 64%.**

Each load ran once, for 15 to 30 s. [All tables](../runs/results/times-4e87faf6.md) are kept. **Balances were not checked:** 11 of the last census's 64 parts missed a limit of 50 s that was set to save machine time, and one load had lost 23 of its reports.

## How long it took, and the limit

| Load, with reads | Credit p50, median shard | p99, median shard | 90% | Worst shard | Limit for p99 |
|---|--:|--:|--:|--:|--:|
| 50,000 a second, any teller, the first load after the start | 1.12 s | 6.87 | 8.23 | 20.2 | 1.04 |
| 300,000, any teller | 7.76 | 11% were never answered | | | 1.04 |
| 600,000, routed by payer | 1.31 | 2.08 | 2.51 | 2.95 | 1.04 |

The limit is the sum of the next table's limits: a payment that just misses a seal, a proof in four segments on four idle cores, and the round trips of 20 ms that the protocol needs. A proof that is streamed could take it to 0.83 s.

## Each step, at 600,000 a second

A payment has no phase that all machines end together. So each cell gives the shard at the middle, the shard at 90%, and the last. The nodes' buckets are coarse above 200 ms.

| Step, ms | Limit | Typical | Slowest 1% | What it waited for |
|---|--:|--:|--:|---|
| Key lookup, and the teller | 20 | not timed | not timed | A round trip to the third member |
| Arrival to seal | 250, and 500 at p99 | 298, 312, 328 | 712, 738, 738 | The block's half second |
| Proving | 362 | 448, 538, 638 | 1,188, 1,212, 1,362 | The burn, on stolen cores |
| Verifying | 40 | 145, 175, 195 | 862, 1,112, 1,612 | **The verifiers' network** |
| Storing | 0 | 1, 1, 165 | 688, 938, 1,362 | The object store, while it took every shard's first checkpoint |
| Anchoring | 100 | 135, 145, 155 | 268, 612, 1,112 | Five round trips: the main block, its signatures, the anchor's entry, and the ways there and back |
| Sending | 0 | 1, 1, 1 | 1, 5, 17 | |
| Crediting | 20 | 28, 33, 43 | 49, 88, 98 | One commit |
| **The caller's credit** | **790, and 1,040** | **1,314, 1,455, 1,626** | **2,076, 2,509, 2,953** | |
| A balance read | 20 | 123, 178, 412 | 223, 514, 1,463 | The teller, and a read round |
| A status check | 20 | 135, 198, 467 | 361, 572, 1,523 | The same |

## What the machines did

Shares are of all cores, from /proc, and averaged over the machines. "Sending" is the kernel's time for the process plus everything outside it, which is the tunnel and, on a front, the generator.

| Machines | Load | Proofs | Computing | Sending | Disk | Stolen | Idle |
|---|---|--:|--:|--:|--:|--:|--:|
| Members | 600,000 routed | 15% | 7% | 16% | 1% | 12% | 49% |
| Main members | | | 12% | 19% | 1% | 8% | 60% |
| Verifiers | | | 19% | 21% | 0% | 16% | 44% |
| Fronts | | | 22% | 29% | 0% | 16% | 33% |
| Members | 300,000 to any teller | 15% | 7% | 18% | 1% | 14% | 44% |
| Fronts | | | 17% | 43% | 0% | 17% | 24% |

**Machines mostly waited, and what they did was mostly sending.**

## Why the last were last

- **To any teller, the fronts' packets.** At 300,000 a second every step in the ledger was as quick as at 50,000, and members were 44% idle, while callers waited 8 s. A teller with only 780 payments a second already made 127,000 TCP segments a second, which counts each twice because of the tunnel. Its 192 links each ticked every 16 ms, since only members set the pace. That is about all that one tunnel carries.
- **To any teller, the worst teller.** It takes a 64th of every shard's calls, which is more than 1%. So one front that loses 58% of its time sets the p99 of all shards, unless callers avoid it.
- **Routed, shared services, and not slow members.** The six slowest shards owed their tails to verifying, storing or anchoring. None had an election, and only two had a member that lost over 30%. A proof is 4 MB at this size, and is judged in 15 to 55 ms. But eleven verifiers took in 30 GB in 25 s, and the busiest got six times as many proofs as the least busy.

## Wrong guesses

- The designs expected the worst shard to be the one with the most starved provers. Proving's p99 differed by only 170 ms between the median shard and the last.
- Frames were paced so that more tellers cost a member no more. Nothing bounded what more shards cost a teller.

## The question for a second run

**With a budget of frames for each teller, callers that avoid slow tellers, streamed proofs and 20 verifiers, do calls to any teller get through, and what is then the largest step?**

## The second run

The build was ebf45e4f, optimised as before, on the same layout with nine more verifiers: 250 machines and 1,788 cores. **The hosts were more crowded: they took a fifth of the members' time, a quarter of the main members', and up to 69%.**
Calls to any teller used `--balance --tick-us 8000`. So generators wrote every 8 ms, which is in the waits, sent 11 to 17% of their calls past tellers that seemed slow, and sent 3 to 5% to a second teller as well. That changed together with the tellers' budget of frames, so this run does not say what either gains alone.

Each load ran once, in this order. Every payment was credited, and no read was wrong. A census after the fourth load found all billion balances right, and none followed the fifth. [The tables](../runs/results/times-ebf45e4f.md) and [the reports](../runs/results/full-size-ebf45e4f.jsonl) are kept.

| Load, with reads | Seconds | Credit p50, median shard | p99, median shard | 90% | Worst shard | Limit for p99 | Worst, in the first run |
|---|--:|--:|--:|--:|--:|--:|--:|
| 50,000, any teller | 20 | 0.96 s | 1.41 | 1.79 | 2.67 | 0.92 | 20.2 |
| 300,000, any teller | 40 | 1.12 | 1.73 | 2.15 | 3.12 | 0.92 | Never |
| 600,000, routed by payer | 30 | 1.09 | 2.30 | 2.87 | **6.41** | 0.92 | 2.95 |
| **600,000, any teller** | 30 | 1.41 | 2.45 | 2.81 | **5.17** | 0.92 | Not run |
| 1,000,000, any teller | 20 | 1.63 | 2.55 | 3.80 | 17.5 | 0.92 | Not run |

Streaming takes 120 ms off the limit. **Calls to any teller now get through, at 2.7 times the limit on the median shard and 5.6 times on the worst. The target of 1.5 s is missed at every rate.** The routed run's tail is worse than before, although its median is 220 ms better.

| Step at 600,000 to any teller, ms | Limit | Typical: middle, 90%, last | Slowest 1% |
|---|--:|--:|--:|
| Arrival to seal | 250, and 500 at p99 | 298, 328, 358 | 738, 738, 738 |
| Proving after the seal | 243 | 342, 418, 432 | 1,088, 1,338, 2,350 |
| Verifying | 40 | 92, 155, 342 | 838, 1,188, 1,588 |
| Storing | 0 | 1, 1, 1 | 838, 1,088, 1,338 |
| Anchoring | 100 | 222, 252, 282 | 588, 1,088, 1,588 |
| Sending and crediting | 20 | 40, 50, 73 | about 100, 200, 320 |
| The rest: two ways through a teller, and the key lookup | 20 | about 400, by subtraction | not timed |
| **The caller's credit** | **670, and 920** | **1,410, 1,644, 2,103** | **2,445, 2,812, 5,173** |
| A balance read | 20 | 170, 231, 763 | 453, 673, 4,018 |

| Machines | Proofs | Computing | Sending | Disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Members | 15% | 9% | 16% | 1% | 20% | 39% |
| Main members | | 7% | 17% | 1% | 26% | 49% |
| Verifiers | | 14% | 15% | 0% | 11% | 61% |
| The object store | | 21% | 37% | 0% | 13% | 29% |
| Fronts | | 23% | 38% | 0% | 15% | 25% |

The two slowest shards were nearly ordinary in every step of the ledger, while their callers' reads took seconds. Each shard's payers have one generator, so those two were probably last because of their own front. The next four owed it to proving, verifying or storing, and three of them had a member that lost over 40%.

## What stands in the way

In the order of what each costs the main job:

1. **The way through a teller.** A read takes 170 ms where one round trip of 20 is needed, and a payment makes three such trips: its lookup, its batch and its credit. Ticks are 32 ms apart at 64 shards, to keep a front within its tunnel's packets. Fewer links in use, or a lookup that travels with its batch, would shorten it. Nothing times this part by stage at full size yet, although answers carry `Server-Timing`.
2. **Three tails of about a second each: proving, verifying and storing.** Blocks are anchored in order, so each also delays the next block. Nine more verifiers took the typical wait from 145 to 92 ms, and left the slowest 1% where it was. The store's tail comes at 600,000 and not at 300,000, where its slowest 1% is 155 ms. A candidate waits about a second for the store before its block is deposited instead, and that wait was not shortened.
3. **Main members that also verify and keep deposits.** Anchoring was 82 ms at 50,000 a second, and 135 to 222 above that, while their core thread used a third of a core.
4. **Generators that share a machine with a teller,** which makes one front's trouble look like one shard's.
