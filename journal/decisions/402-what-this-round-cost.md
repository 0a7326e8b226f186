# 402. What level 5 costs the main job

The last round of fixes cost members 41% on keyed payments with reads ([390](390-what-the-fixes-cost.md)), so this round's were timed on that load.

## Method

1858dafc and 3bcbfb9b ran in turn on 32 quiet EPYC cores with no IFMA, where steal was at most 0.14%. The ledger had four shards and one teller of eight threads. The load was `kedge bench --keyed --workload scatter --reads 1,1,0.01`. Every balance was right in every run.

"Release" had three units of code generation and no link-time optimisation, and "dist" had thin link-time optimisation. Today's release profile differs from the first ([401](401-half-the-build.md)), and was timed only on batches. The fence for exchanges, the withholding of other custodians' accounts and the later fixes of lenders came after 3bcbfb9b, and were not timed. Nor was any change timed alone.

## Single payments

Each cell has the three runs. CPU is in µs for a payment with its reads, and waits are p99 in ms.

| Program | Members | Main members | Teller | Credit, worst shard | Balance | Status |
|---|---|---|---|---|---|---|
| **18,800 a second, proofs of 1 ms, 20 s** | | | | | | |
| 1858dafc | 556, 547, 543 | 28, 27, 27 | 304, 302, 300 | 570, 568, 561 | 23, 21, 20 | 52, 49, 48 |
| Release | 555, 549, 539 | 30, 31, 30 | 315, 314, 311 | 571, 569, 562 | 23, 22, 21 | 29, 28, 26 |
| Dist | 548, 528, 513 | 32, 30, 30 | 310, 302, 297 | 564, 561, 568 | 22, 21, 23 | 27, 26, 30 |
| **9,400 a second, proofs of 1 s, 12 s** | | | | | | |
| 1858dafc | 2160, 2181, 2159 | 41, 43, 40 | 340, 345, 346 | 1078, 1029, 972 | 28, 30, 26 | 57, 59, 53 |
| Release | 2163, 2146, 2162 | 47, 45, 46 | 350, 357, 355 | 1028, 966, 982 | 28, 28, 31 | 35, 35, 38 |

Members and credits are level, and the teller takes 3 to 4% more. Status checks are about 40% quicker, probably because [a key's row](452-a-keys-row.md) spares them a block. Main members take 3 to 5 µs more, probably for [looking in the store](431-main-members-witness-each-block.md). Neither cause was profiled. At 64 shards those looks are 128 a second at each main member, which was not tried.

## Batches

The load was `scripts/keyed.py batches=200000 --seconds 8`.

| Program | Nodes, µs | Tellers, µs | Final p99, ms |
|---|---|---|---|
| 1858dafc, on a first machine | 41.7 | 4.9 | 1827 |
| Release, on that machine | 48.1 | 5.6 | 1936 |
| 1858dafc, on a second | 53.8, 49.0, 47.6 | 5.9, 5.9, 5.8 | 2243, 2008, 1956 |
| Today's release profile | 55.9, 53.6, 48.3 | 6.2, 5.9, 5.4 | 2836, 2054, 1939 |
| Dist | 50.6, 52.0, 49.5 | 6.1, 5.8, 5.7 | 1993, 2335, 1928 |

The single pair showed 15% more at the nodes. The medians of three show 9%, and 3% with dist, but both lie within the range of 1858dafc. So batches are probably somewhat dearer, and these runs cannot say by how much. The suspect is that each member now hashes each payment to check its digest.

## The roll

`python -m testing.review.keyed.rolling --old-tellers` took a ledger of the real 1858dafc to 55397888, back, forward again and through the switch, at 1,000 payments a second. On a quiet machine all 149,293 payments were credited once, and the worst step's p99 was 1.40 s, for new keys. A run just before it shared the machine with the simulator, at a load of 145. It also credited every payment once, but its p99 was 8.6 s before any node had restarted, so it failed its limit.
