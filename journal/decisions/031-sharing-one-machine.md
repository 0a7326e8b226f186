# 031. Sharing one machine

## The problem

Eight shards at 25,000 a second had a credit p99 of 2,378 to 3,174 ms on 32 cores. Provers need 16 of them and everything else
12, so there was room. But `/proc/PID/task/*/schedstat` showed provers waiting for a third to a half of their time while three or four
cores idled. [026](026-from-four-shards-to-sixty-four.md) had left it there.

Figures here are runs of `peak` for 12 to 16 s, on a virtual machine whose host has other tenants. **Stolen** is how many cores they took,
from `/proc/stat`. It matters more than most of what we changed, so compare only rows where it is alike. Priorities and fixed divisions were tried
in a throwaway prototype, mostly by `sched_setattr` and `sched_setaffinity` on the running threads. The final figures are in
[journal/runs/performance.md](../runs/performance.md#on-one-machine).

## A processor for each proof

| | stolen | a proof, median ms | credit p99 | acknowledgement p99 |
|---|--:|--:|--:|--:|
| as it was | 2.1; 1.8 | 1,746; 1,772 | 3,813; 7,000 | 105; 62 |
| each prover pinned to a core of its own, all else anywhere | 1.3 | 1,402 | 2,673 | 54 |
| provers on 18 cores, the nodes' other threads on 14 | 1.7 | 1,466 | 3,561 | 297 |
| both | 1.2; 1.5 | 1,242; 1,264 | 3,291; 2,886 | 244; 123 |
| both, and the generator on those 14 too | 0.7 | 1,011 | 1,897 | 138 |

It takes all three. We had not expected the generator to count, but its two cores were the two that the provers had spare.

A fixed division would waste half the machine whenever proofs are few: at the start, with one busy shard, or after `kedge proof-cost`. So
nothing is set aside. A prover **claims** a processor for one proof, by binding a name that the whole machine can see, and gives it up afterwards.
Ten times a second each node, and `kedge bench`, looks at the names and moves its other threads off those processors (`node/claims.rs`). A prover that
finds none free runs among the other threads, and tries again every 10 ms. The burn is as it was.

`runtime.prover_processors` is how many may be claimed. `kedge dev` makes it half, on eight processors or more, where proofs need between a
quarter and three quarters of them. Those bounds are a judgement: we measured a quarter, which needs no help, and a half.

| `--set runtime.prover_processors=` | stolen | a proof, median ms | credit p99 | acknowledgement p99 |
|---|--:|--:|--:|--:|
| 0: no claims | 0.5 | 1,365 | 3,908 | 55 |
| 15 | 0.7 | 1,038 | 1,902 | 68 |
| 16 | 0.1; 1.6 | 1,007; 1,045 | 1,709; 2,061 | 53; 136 |

**The price is paid by acknowledgements.** They no longer take time from proofs, so when the host steals, it is they that wait.
And a prover cannot leave its processor if some other program is put there.

## Shards in step

With the provers freed, a verdict took 163 ms, where a lone one takes under 40. The load starts everywhere at once, so all eight shards sealed
together, and sixteen verifications and forty seals came in the same moment.

5ee3a28 had each shard stretch its first 32 blocks a little. That takes 16 s, and a run's p99 is set before then. Now the first block after a pause stays
open for the shard's own part of the interval, which delays no order more than any block may (`leader/stagger.rs`). A verdict then took 80 ms, with the same
0.7 cores stolen, though with 17 cores for the other threads and not 14. The cost is 20 ms for a lone payment to an idle shard, while the leader sees whether more follow.

Shards do not stay evenly apart. The interval is a minimum, so every late seal moves its shard for good. After 15 s at this load, two are often within 10 ms of each other.

## Less work

The other threads now use three quarters of their 16 cores, where half a core shows. Nothing was stolen in these. Each ledger had two runs, and the second was always the slower;
half of the runs also had the priorities of the last section's second row.

| | followers' signatures, cores | credit p99: first runs | second runs | acknowledgement p99 |
|---|--:|---|---|---|
| followers check 16 KB at a time | 3.0 | 1,751; 1,652 | 1,874; 1,712 | 38 to 139 |
| **64 KB** | 2.6 | 1,609; 1,611 | 1,659; 1,662 | 26 to 35 |
| 16 KB, and rounds of 12 ms instead of 8 | 3.0 | 1,612; 1,653 | 1,634; 1,714 | 31 to 43 |

We had feared that a larger pile would hold up the seal. From the seal to three endorsements took 9 to 10 ms, against 11 to 14. Longer rounds
saved as much CPU, but add to every acknowledgement, so they stay at 8 ms.

## What failed

| | |
|---|---|
| Followers' checks under `SCHED_IDLE` | Acknowledgement p99 fell to 31 ms, but a seal waits for those checks: its p99 was 470 ms, and credit's 2,441. Nice 3, 5 and 10 gave no gain that repeated. |
| Archive, index and checkpoints at nice 19, provers at nice 0 | No difference that we could see. |
| The generator's signers at nice 10 | They fell behind, and lateness counts as waiting. |
| Three threads for a proof's signatures, not eight | A verdict took 161 ms instead of 127. |
| Idle loops, so that no virtual processor halts | We blamed slow wake-ups from halting. With the loops, waits were no shorter. |

What is left, in cores: followers' signatures 2.6, the core, network and log threads 3.3, the generator 1.8, leaders' signatures 1.0, verifiers 1.5, hashing 0.4,
and the archive and checkpoints 0.5. More than half is Ed25519.
