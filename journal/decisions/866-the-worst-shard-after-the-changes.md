# 866. The worst shard after the changes

## The question for many machines

**With a billion accounts, and leads and proofs that leave slow machines, what is the worst shard's credit p99 at 600,000 a second over minutes? Do the region's faults and the surge of [865](865-the-limits-at-full-size.md) now meet their goals?** One machine steals too little to move a lead, and holds neither the accounts nor the proofs.

A first short load has the old gap between writes on half of the tellers. It shows what that change gains alone, and which generators are slow. The scripts are those of 865.

## The run

**The worst shard's p99 was 1.63 s. That is 1.8 times the limit of 0.92 s, and misses the target of 1.5.** It was 3.32 s in [790](790-the-worst-shard-at-full-size.md). But the median shard took 1.43 s, against 1.22 then, and ten shards missed the target, against nine. The run lasted 180 s and was made once.

All 108,010,738 payments were credited, no read was wrong, and a census before and after found all billion balances right. A last census found them right after the other loads too.

The build was a release of 523d4179, on the layout of 865. Four generators were swapped for spares after the first load. Some machines had older processors, with no AVX-512. The hosts took 8% of the members' time and 15% of the fronts', and up to 54%. [The tables](../runs/results/times-523d4179.md) and [the reports](../runs/results/full-size-523d4179.jsonl) are kept.

**The gain is not all the ledger's.** Four of 790's nine slow shards were its generators', and the worst of the others took 2.80 s. No old build ran on these machines, so only the simulator says what [850](850-a-lead-leaves-a-machine-that-loses-time.md) to [852](852-what-a-transfer-costs.md) gain alone. The lead moved 47 times, and at most four times on one shard. None of the six slowest shards had a member that lost over 28%, where 790's had members that lost 55%.

## Where the time goes

Each cell gives the shard at the middle, the shard at 90%, and the last. The limit is counted in [610](610-where-the-time-goes.md). The rows of a teller are for tellers, and add two percentiles each.

| Step at 600,000, ms | Limit | Typical | Slowest 1% | Median's slowest 1% in 790 |
|---|--:|--:|--:|--:|
| Lookup, with its tick | 20 | 78, 96, 110 | 180, 328, 397 | 146 |
| Batch, with its tick | 20 | 84, 100, 117 | 172, 314, 380 | 149 |
| Arrival to seal | 250 | 298, 298, 298 | 712, 712, 738 | 712 |
| Proving after the seal | 243 | 282, 282, 298 | 478, 492, 612 | 478 |
| Verifying | 20 | 58, 62, 62 | 185, 195, 372 | 88 |
| Storing | 0 | 1, 1, 1 | 252, 298, 328 | 72 |
| Anchoring | 80 | 82, 98, 125 | 195, 195, 252 | 185 |
| Credit, until the teller knows | 20 | 48, 50, 52 | 110, 150, 178 | 116 |
| **The caller's credit** | **920 at p99** | **1,005, 1,046, 1,064** | **1,425, 1,523, 1,633** | **1,221** |
| A balance read | 20 | 120, 132, 161 | 378, 401, 580 | 213 |

| Machines | Proofs | Computing | Sending | Disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Members | 17% | 8% | 19% | 1% | 8% | 47% |
| Main members | | 12% | 30% | 2% | 15% | 42% |
| Verifiers | | 17% | 21% | 0% | 12% | 51% |
| The object store | | 15% | 27% | 0% | 14% | 44% |
| Fronts | | 31% | 24% | 0% | 15% | 31% |
| Generators | | 13% | 22% | 0% | 10% | 54% |

**The tail is gone from proving,** whose last shard took 612 ms against 1,288. The last shard is now 208 ms behind the median one, and was 2,095.

| Shards that missed | p99, s | Why |
|---|--:|---|
| 18, 37, 5 and 50 | 1.55 to 1.61 | Their two generators had a lag of 34 ms at p99, against 9 to 19 for the others. |
| 25 | 1.63 | Proving took 612 ms, and the lead moved three times. |
| 32 | 1.61 | Verifying took 298 ms. |
| 57, 10 and 44 | 1.51 to 1.55 | The lead moved three or four times. Whether that was the cause or the cure is not known. |
| 27 | 1.52 | Not traced. |

## The other loads

| Load | 865, on 40 million accounts | Now | Goal |
|---|--:|--:|--:|
| Region a is cut off: latest credit, s | 6.9 | **5.8** | 5 |
| It returns | 3.1 | 3.9 | 5 |
| It loses a fifth of its packets | 9.7 | 7.6 | 10 |
| 1,000,000 a second: p99 on the median and the worst shard | 1.34, 1.63 | **5.49, 8.36** | 2 |
| A steady 300,000 around a surge of 2,000,000 | 6.3, 16.5 | **9.7, 13.3** | |
| The surge itself | 18.7, 29.5 | **31.5, 37.7** | |

- The cut took 3.3 s to reach all machines, and the wait counts from the first. Under loss the latest credit is earlier, but the p99 of the worst 5 s rose from 2.8 s to 3.9.
- **A million a second filled these fronts.** Their threads for HTTP took 3.5 of their four cores in the busiest, over 1% of reads failed, and generators fell up to 6 s behind.
- **The surge is no better** (FS1). [862](862-a-surge.md)'s changes showed no gain here: about 700,000 a second were paid. Generators were 5% idle, so they were full too.
- In a load of 15 s, one shard took 4.5 s, of which 3.6 were in verifying (FS3). Three of its members lost 29 to 55%. It was not traced.

## Wrong guesses

- **That fewer writes would spare the fronts and generators.** With the old gap on half of the tellers, those handled 134,000 segments a second and the others 120,000. In the next load all had the new gap, and both halves handled 135,000. So no gain is shown, and the two halves' machines differed more than their builds. The change stays because this run had it.
- **That 13 s were enough to start a load.** The first began 7 s late, and its backlog took 27 s more to clear. That is FS1 again, at an offered rate that the ledger otherwise carries.

## What stands in the way

1. **The median shard,** which is 75 ms under the target. Its extra 200 ms since 790 are in shared machines: fronts, the store, and 13 verifiers where 790 had 17.
2. **A teller's threads for HTTP took 111 µs a payment,** against 88 in 865 and 85 in 790. On one machine this build's teller costs no more than before, without TLS or a frugal pace. So older processors are the likely cause, but a regression is not ruled out. A profile of those threads is flat: no function has over 7%.
3. **A leader that slows by degrees can stay** (FS2). [A patch](../runs/a-leader-that-slows-by-degrees.patch) fixes that in eight seeds of eight. It came too late for the whole suite, and is not applied.
