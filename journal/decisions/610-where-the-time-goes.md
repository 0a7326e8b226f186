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
