# 701. The main job on a quiet machine

This repeats the main rows of [611](611-what-the-links-and-rounds-gained.md) on 38c13485, in turn with 1858dafc.

**A payment with its reads costs nodes 0.38 of what it did, and a teller 0.50. None of the five main rows meets its whole goal.** Credits meet theirs in row D, and in two runs of three in B, C and E.

## Method

1858dafc and 38c13485 were built with `cargo build --release --bin kedge`. They ran in turn, three times each with no warm-up, on 32 quiet EPYC cores with no IFMA. Both used the generator and scripts of 38c13485, which give the generator 5 s to get ready. So row B is 611's B2, and C is its C2. Each run had a fresh ledger, with 200,000 accounts a shard, and the same seed:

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

A wrapper made the script print finality and skip its call of `ss`. The rows ran in the order A, B, F, G, D, C, E. Last came `scripts/keyed.py --seconds 10 batches=260000`, which is one shard on 12 cores with no reads. Its `--kedge` was a shell script that gave `kedge bench` to the new build.

**In all 45 runs every payment was credited, every balance was right, and no read was wrong.** Steal was under 1%, except in five runs. It was 2.0% in the first new B and 1.8% in the third new D. For 1858dafc it was 5.0% in the first A, 2.3% in the first B and 1.0% in the third G.

## Every run

CPU is in µs for a payment with its reads, outside provers' threads. Waits are p99 in ms. With one shard nothing crosses, so F and G show finality in place of the credit. "Failed" means that over 1% of those reads got no answer.

| Row | Build | Members | Main members | Tellers | Credit, worst shard | Balance | Status |
|---|---|---|---|---|---|---|---|
| A | Old | 556, 538, 554 | 29, 28, 28 | 286, 282, 288 | 577, 562, 564 | 40, 20, 22 | 80, 47, 49 |
| | New | 197, 181, 195 | 26, 25, 26 | 146, 137, 143 | 563, 561, 564 | 24, 22, 24 | 22, 21, 22 |
| B | Old | 192, 195, 194 | 19, 18, 18 | 160, 147, 149 | 2273, 1288, 1282 | Failed, 145, 184 | Failed, 383, 404 |
| | New | 146, 142, 142 | 18, 18, 18 | 114, 113, 113 | 899, 901, 1193 | 34, 31, 32 | 33, 30, 31 |
| C | New | 110, 114, 112 | 16, 15, 17 | 83, 85, 81 | 1350, 1378, 1757 | 154, 295, failed | 153, 302, failed |
| D | Old | 429, 423, 427 | 20, 21, 21 | 170, 177, 175 | 2050, 1771, 1824 | 1710, 1260, 1386 | 1879, 1452, 1550 |
| | New | 271, 275, 296 | 23, 24, 25 | 171, 175, 182 | 561, 562, 567 | 28, 28, 32 | 26, 26, 30 |
| E | Old | 1461, 1268, 1446 | 66, 53, 61 | 339, 322, 361 | 7643, 4497, 6300 | Failed in all | Failed in all |
| | New | 867, 855, 891 | 63, 62, 63 | 300, 303, 266 | 659, 684, 843 | 140, 168, 341 | 139, 166, 340 |
| F | Old | 573, 561, 573 | 35, 34, 38 | 183, 186, 198 | 628, 636, 644 | 39, 30, 50 | 63, 55, 74 |
| | New | 179, 165, 178 | 35, 32, 35 | 123, 114, 122 | 558, 556, 557 | 24, 22, 22 | 24, 22, 21 |
| G | Old | 1815, 1884, 1934 | 74, 72, 76 | 1183, 1236, 1328 | 581, 584, 594 | 458, 471, 453 | 1276, 1281, 1284 |
| | New | 258, 245, 258 | 41, 41, 42 | 521, 513, 535 | 584, 582, 584 | 29, 27, 29 | 28, 26, 28 |

No cost moved into provers' threads. In A they took 8.6 to 9.0 µs before and 8.2 to 8.5 after, and in B 319 to 364 before and 312 to 315 after.

1858dafc refused 13,774, 1,416 and 5,311 calls in E. The new build refused no payment. The generator's own lag had a p99 under 8 ms, except in the third C, with 16 ms, and the old E, with 12 to 22.

For batches, the nodes' CPU includes their provers and the check of balances.

| Batches at 260,000 a second | Nodes, µs | Tellers, µs | Finality p99, ms |
|---|---|---|---|
| Old | 45.7, 42.0, 44.3 | 5.1, 4.7, 5.3 | 3965, 2826, 3187 |
| New | 33.5, 34.9, 34.4 | 4.4, 4.6, 4.6 | 2002, 2061, 2052 |

## The goals

A goal is met only if it holds in three runs of three.

| Row | Goal | Result | |
|---|---|---|---|
| A | A quarter of the CPU at nodes | 0.38, 0.36 and 0.38 | **Missed** |
| A | A third at the teller | 0.51, 0.48 and 0.50 | **Missed** |
| B | Credits within 1.0 s | 0.90, 0.90 and 1.19 s | **Missed** in one run |
| B | Reads within 25 ms | 30 to 34 ms | **Missed** |
| C | Credits within 1.5 s | 1.35, 1.38 and 1.76 s | **Missed** in one run |
| C | Reads within 50 ms | 153 to 302 ms, and they fail in one run | **Missed** |
| D | Credits within 0.7 s, and all credited | 0.56 to 0.57 s | Met |
| D | Reads within 25 ms | 26 to 32 ms | **Missed** |
| E | Credits within 0.7 s | 0.66, 0.68 and 0.84 s | **Missed** in one run |
| E | Reads within 50 ms | 139 to 341 ms | **Missed** |
| F, G | Sixteen tellers cost members at most 1.3 times what one does | 1.44, 1.48 and 1.45, down from 3.2 to 3.4 | **Missed** |
| G | A quarter of members' CPU | 0.13 to 0.14 | Met |
| G | 0.025 of the status p99 | 0.022, 0.021 and 0.022 | Met |
| Batches | [340,000 a second for 60 s, within 2 s](650-a-batch-stays-in-its-bytes.md) | Just over 2 s at 260,000 for 10 s | **Missed** |

Rows H, I and J of 611 were not run.

## What got worse

Beside 1858dafc:

- **Balance reads on a calm ledger.** Their median rose from between 8 and 10 ms to 13 in A, and from 6 or 7 to 12 in F. Their p99 in A is 2 ms longer in the two pairs with no steal.
- **Main members in D** take 23 to 25 µs, against 20 to 21. Tellers gain nothing in that row.

Beside be3ba8c4, whose figures in 611 are from other machines of the same kind:

- **Tellers in E** take 266 to 303 µs, against 191 to 225. Reads there are far quicker now, so tellers may find smaller batches, which was not tested.
- **Sixteen tellers** cost members 1.45 times what one does by the median, against 1.41. Both rows became cheaper, and F more so.

## What the runs show

- **Reads on a calm ledger are within 25 ms,** in every run of A and F. be3ba8c4 had no balance p99 under 27 ms.
- **The third B is unexplained.** Its worst shard's credits took 1.19 s, while finality over all shards stayed at 0.89 s, and steal was 0.2%.
- **Row C nearly fills the machine.** It uses about 28 cores: 13 for provers, 8 for nodes, 5 for tellers and 2 for the generator. The median balance read took 31, 50 and 108 ms.
- **A busy shard still costs most of a core at a low rate.** Its five members take 0.8 cores in F, at 4,700 payments a second, and 1.1 in E at 1,250.
