# 611. What the links and rounds gained

[Links](540-one-link-and-one-frame.md), [paced rounds](550-reads-keep-the-logs-pace.md), [ranges of credits](532-ranges-of-credits.md) and [the teller's threads](560-a-thread-owns-its-connections.md) were each timed on a busy machine. Here they are timed together on a quiet one, with every other change since 1858dafc.

**A payment with its reads costs nodes 0.44 of what it did, and a teller 0.52. None of the five main rows meets its whole goal.**

## Method

1858dafc and be3ba8c4 were built with `cargo build --release --bin kedge`. They ran in turn, three times each with no warm-up, on 32 quiet EPYC cores with no IFMA. Both used the generator and `scripts/cost.py` of be3ba8c4. Each run had a fresh ledger, with 200,000 accounts a shard, and the same seed:

    scripts/cost.py --kedge BUILD --generator NEW --shards S --tellers T --threads H --seconds N \
        --dev '--proof-ms P' --run '--reads 1,1,0.01 --rate R --drain-seconds 14'

| Row | Shards | Tellers | Threads of each | Payments a second | Proofs | Seconds | Also |
|---|--:|--:|--:|--:|--:|--:|---|
| A | 4 | 1 | 8 | 18,800 | 1 ms | 12 | |
| B | 4 | 1 | 8 | 37,600 | 1 s | 12 | |
| C | 4 | 2 | 4 | 62,500 | 1 s | 12 | Not run on 1858dafc |
| D | 8 | 4 | 2 | 37,600 | 1 ms | 10 | |
| E | 16 | 8 | 2 | 20,000 | 1 ms | 10 | |
| F | 1 | 1 | 1 | 4,700 | 1 ms | 8 | |
| G | 1 | 16 | 1 | 4,700 | 1 ms | 8 | |
| H | 1 | 2 | 2 | 200,000 | 1 ms | 10 | `--workload bulk`, 625,000 accounts, no reads |
| I | 2 | 1 | 4 | 9,400 | 1 ms | 8 | `--cross-share 1` |
| J | 2 | 1 | 2 | 9,400 | 1 s | 8 | `--cross-share 1` |

A wrapper made the script print the worst shard's p99 and the provers' CPU, and skip its call of `ss`. Rows B2 and C2 are B and C again, on a second such machine, with the script's `LEAD_S` raised from 2 to 5.

**In all 66 runs every payment was credited, every balance was right, and no read was wrong.** Steal was under 1%, except in seven runs. It was 1.1% in the third new B, 1.6% in the third new D and 1.3% in the third new E. For 1858dafc it was 2.3% in the third D, 1.3% in the third E, and 2.4 and 1.4% in the last two of G.

## Every run

CPU is in µs for a payment with its reads, outside provers' threads. Waits are p99 in ms. With one shard nothing crosses, so F, G and H show finality in place of the credit. "Failed" means that over 1% of those reads got no answer.

| Row | Build | Members | Main members | Tellers | Credit, worst shard | Balance | Status |
|---|---|---|---|---|---|---|---|
| A | Old | 559, 535, 535 | 32, 28, 28 | 293, 280, 281 | 573, 566, 586 | 24, 21, 22 | 52, 49, 49 |
| | New | 221, 214, 241 | 26, 25, 28 | 147, 141, 158 | 559, 557, 563 | 30, 30, 31 | 25, 25, 26 |
| B | Old | 187, 186, 194 | 19, 18, 18 | 153, 154, 150 | 1535, 1649, 1665 | 386, 435, 482 | 537, 596, 481 |
| | New | 157, 154, 159 | 21, 18, 21 | 115, 112, 114 | 1417, 1076, 1474 | 340, 263, 385 | 96, 35, 107 |
| B2 | Old | 191, 192, 192 | 17, 18, 18 | 151, 150, 147 | 1273, 1240, 1205 | 174, 185, 165 | 405, 422, 394 |
| | New | 155, 155, 153 | 18, 18, 18 | 112, 117, 112 | 1038, 953, 962 | 38, 42, 39 | 34, 39, 36 |
| C | New | 121, 118, 118 | 18, 18, 19 | 82, 80, 79 | 2183, 1852, 2388 | Failed in all | Failed in all |
| C2 | New | 124, 121, 120 | 18, 20, 18 | 80, 82, 81 | 2030, 1939, 1795 | Failed in all | Failed in all |
| D | Old | 426, 423, 511 | 22, 21, 25 | 178, 175, 197 | 1814, 1869, 4168 | 1477, 1438, failed | 1636, 1590, failed |
| | New | 358, 342, 358 | 25, 24, 25 | 185, 178, 181 | 566, 568, 575 | 39, 38, 60 | 36, 34, 58 |
| E | Old | 1418, 1509, 1279 | 61, 63, 53 | 341, 359, 322 | 5095, 5444, 5214 | Failed in all | Failed in all |
| | New | 954, 960, 946 | 59, 59, 58 | 213, 225, 191 | 1166, 892, 2212 | 550, 330, 1904 | 548, 323, 1904 |
| F | Old | 575, 561, 564 | 38, 38, 42 | 186, 194, 199 | 648, 648, 780 | 25, 58, 69 | 47, 96, 93 |
| | New | 203, 195, 207 | 36, 35, 36 | 130, 120, 128 | 552, 550, 551 | 28, 28, 27 | 25, 24, 24 |
| G | Old | 1904, 1935, 1928 | 74, 80, 81 | 1252, 1356, 1315 | 589, 595, 594 | 456, 438, 422 | 1283, 1294, 1264 |
| | New | 267, 286, 293 | 39, 40, 42 | 514, 542, 559 | 574, 576, 579 | 30, 30, 33 | 28, 29, 32 |
| H | Old | 32.4, 33.8, 33.6 | 5.4, 5.8, 5.5 | 5.9, 6.2, 6.2 | 946, 974, 978 | | |
| | New | 33.2, 33.6, 35.8 | 6.4, 6.8, 6.4 | 5.1, 5.1, 5.3 | 996, 1060, 1042 | | |
| I | Old | 678, 683, 703 | 32, 33, 35 | 308, 311, 325 | 581, 593, 597 | 23, 24, 28 | 49, 51, 53 |
| | New | 203, 201, 217 | 29, 27, 30 | 144, 141, 150 | 560, 559, 563 | 31, 29, 30 | 25.1, 24.3, 25.3 |
| J | Old | 568, 560, 538 | 41, 44, 44 | 209, 205, 210 | 1196, 1187, 1200 | 47, 52, 68 | 283, 284, 301 |
| | New | 223, 224, 240 | 30, 30, 33 | 119, 120, 130 | 998, 962, 1061 | 32, 31, 32 | 28, 28, 30 |

No cost moved into provers' threads on single payments. In A they took 8.5 to 9.1 µs before and 8.0 to 8.7 after, and in B2 314 to 321 in both builds. In H they rose from 1.4 µs to between 1.8 and 2.1.

1858dafc refused 4,386 calls in its third D, and 1,660, 515 and 3,196 in E. The new build refused no payment.

## The goals

A goal is met only if it holds in three runs of three.

| Row | Goal | Result | |
|---|---|---|---|
| A | A quarter of the CPU at nodes | 0.44, by medians | **Missed** |
| A | A third at the teller | 0.52 | **Missed** |
| B2 | Credits within 1.0 s | 0.95 to 1.04 s | **Missed** in one run |
| B2 | Reads within 25 ms | 34 to 42 ms | **Missed** |
| C, C2 | Credits within 1.5 s, and reads within 50 ms | 1.8 to 2.4 s, and reads fail | **Missed** |
| D | Credits within 0.7 s, and all credited | 0.57 to 0.58 s | Met |
| D | Reads within 25 ms | 34 to 60 ms | **Missed** |
| E | Credits within 0.7 s, and reads within 50 ms | 0.9 to 2.2 s, and 0.3 to 1.9 s | **Missed** |
| F, G | Sixteen tellers cost members at most 1.3 times what one does | 1.32, 1.47 and 1.41, down from 3.3 to 3.4 | **Missed** |
| G | A quarter of members' CPU | 0.14 to 0.15 | Met |
| G | 0.025 of the status p99 | 0.022, 0.022 and 0.0252 | **Missed** in one run |
| H | No more CPU at members | The same median, but 2 and 7% more in two pairs | **Not shown**, and the goal was set at 250,000 a second |
| I | 0.3 of members' CPU | 0.299, 0.295 and 0.308 | **Missed** in one run |
| I | Status p99 within 25 ms | 24.3 to 25.3 ms | **Missed** in two runs |
| J | Credits no later | 0.96 to 1.06 s, against 1.19 to 1.20 | Met |

Payments by name, overload, and a teller pinned to one core were not run.

## What got worse

- **Balance reads on a calm ledger.** Their p99 in A rose from 22 ms to 30. The likely cause is that busy shards now pace their rounds. The new build never had a balance p99 under 27 ms, so the goal of 25 is missed even with idle cores.
- **Batches.** All nodes together took 39.6 to 42.2 µs, against 37.8 to 39.6, and finality is about 7% later. Tellers take a sixth less.

## What the runs show

- **Row B measured a late generator.** Its own lag had a p99 of 193 to 336 ms with both builds, and waits count from when a call was due. With 5 s to get ready, the lag was 3 to 4 ms. So B2 is the fair row, and the script's 2 s can be too short. The same change did little for C, whose lag stayed at 11 to 14 ms.
- **The gain in CPU is smaller once the machine is full.** The cost of 1858dafc falls from 535 µs to 190 between A and B2, presumably since late threads find larger batches. So members save 19% in B2, where they save 59% in A. The old credits in B and D were also far quicker than the 5 to 10 s of earlier runs. The cheaper generator may be why, which was not tested.
- **Row C nearly fills the machine.** C2 uses about 28 cores: 13 for provers, 9 for nodes, 5 for tellers and 2 for the generator. The median read took 83 to 160 ms. A teller that is behind refuses reads first, which is the likely reason that they fail. How many failed was not recorded.
- **A busy shard costs about a core at a low rate.** Its five members take 0.95 cores in F and 1.0 in A, at 4,700 payments a second each, and 1.2 in E at 1,250. That cost, and not the payments, is what stands in the way in E, where members take 19 cores. It was not profiled here.
