# 856. The figures after the beat

**With 16 shards and 8 tellers, members take 0.65 of what they did at 4a168be5, and credits meet their goal of 0.7 s. Reads miss theirs of 50 ms.** [855](855-tellers-keep-the-beat.md) has the changes, but these builds also differ by all the work since that release.

## In turn with 4a168be5

4a168be5 and 0ce4a0e8 were built with `cargo build --release --bin kedge`. They ran in turn, three times each with no warm-up, on 32 EPYC cores. Both had the generator and scripts of 0ce4a0e8, and the rows and command of [701](701-the-main-job-on-a-quiet-machine.md), but with its call of `ss`. Every payment was credited, every balance was right, and no read was wrong.

CPU is in µs for a payment with its reads, outside provers' threads. Waits are p99 in ms.

| Row | Build | Members | Tellers | Credit, worst shard | Balance | Status | Steal, % |
|---|---|---|---|---|---|---|---|
| A | Old | 213, 204, 217 | 145, 140, 148 | 558, 557, 560 | 30, 30, 30 | 25, 25, 25 | 0.0, 0.0, 0.0 |
| | New | 185, 190, 198 | 142, 143, 154 | 566, 566, 567 | 24, 25, 25 | 23, 23, 24 | 0.0, 0.0, 0.1 |
| B | Old | 152, 148, 157 | 109, 110, 107 | 1035, 958, 1252 | 43, 38, 90 | 38, 35, 89 | 0.1, 0.1, 4.9 |
| | New | 131, 137, 137 | 107, 111, 112 | 895, 1121, 904 | 32, 32, 32 | 30, 31, 31 | 0.0, 0.5, 0.8 |
| E | Old | 925, 956, 948 | 184, 213, 200 | 2388, 1072, 1201 | 2014, 677, 766 | 2014, 679, 765 | 5.4, 0.1, 2.3 |
| | New | 598, 622, 629 | 304, 311, 310 | 608, 648, 662 | 97, 112, 136 | 97, 110, 134 | 0.1, 1.8, 2.2 |

In E the median balance read took 20 ms, against 158 to 449. Members sent each other 1.14 to 1.17 packets a payment, against 1.84 to 2.04. A and B have one teller, which keeps no beat, so most of their gain is of earlier work.

Payments by nonce ran as `scripts/peak.sh 2 1250000 60000 11 peak --balance 1000000000`, with a wrapper that gave `kedge bench` to the new build. Steal was 1.0% in the last old run, and otherwise 0.3% or less.

| Build | All nodes, µs | Credit | Credit, worst shard | Acknowledgement |
|---|---|---|---|---|
| Old | 216, 211, 222 | 1109, 1107, 1146 | 1129, 1123, 1174 | 40, 41, 49 |
| New | 208, 214, 214 | 989, 1059, 1023 | 991, 1143, 1092 | 39, 41, 39 |

**What got worse.** Tellers in E take half as much again. The old build had filled the machine, so its tellers probably found larger batches, which was not tested. Credits in A take 8 ms longer.

## The other rows

A release of 2d216546 ran alone, three times, on another machine of that kind. Every payment was credited, every balance was right, and no read was wrong. "Failed" means that over 1% got no answer.

| Row | Members | Tellers | Credit, worst shard | Balance | Steal, % |
|---|---|---|---|---|---|
| C | 110, 110, 106 | 78, 80, 80 | 1616, 2370, 1372 | Failed, failed, 277 | 0.7, 2.5, 0.0 |
| D | 217, 213, 211 | 146, 146, 145 | 581, 579, 578 | 33, 32, 32 | 1.7, 0.2, 0.3 |
| E | 636, 669, 612 | 289, 315, 308 | **790, 751,** 613 | 265, 302, 63 | 0.2, 7.4, 0.1 |
| E again, on the same ledger | 628, 663, 598 | 310, 311, 311 | 649, 636, 604 | 147, 111, 57 | 0.3, 10.0, 0.2 |
| E for 30 s | 604, 668, 576 | 313, 306, 297 | 603, **710,** 598 | 59, 225, 48 | 0.6, 10.2, 0.1 |
| F | 171, 172, 169 | 117, 124, 120 | | 24, 24, 23 | 0.0 |
| G | 197, 182, 163 | 471, 441, 401 | | 33, 31, 29 | 0.0 |

So E's credits missed 0.7 s in three runs of these nine, two of them with much steal. In the other, the generator lagged by 16 ms. Sixteen tellers now cost members 0.96 to 1.15 times what one does, which meets the goal of 1.3.

With a tenth of the accounts, E had reads within 50 ms in three runs of 7 s. With all, the calm runs of 30 s did better than those of 10. Members count busy links every 500 ms, so a load's first second has the old gaps. That may be the cause, and it was not traced.

`scripts/keyed.py --seconds 10 batches=200000` took 1,937, 1,919 and 1,835 ms to finality, with 41, 41 and 37 µs at nodes.

Nothing else of the benchmarks was run again. [Their older figures](../runs/figures-of-4a168be5.md) have left that page.
