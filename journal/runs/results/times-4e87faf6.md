# Times at full size, at 4e87faf6

The output of `python3 -m scripts.full_size times`, for [decision 610](../../decisions/610-where-the-time-goes.md). The last run was routed by payer, and the others went to any teller.

## 50,110 a second for 15 s, from 1799567005

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 28 | 39 | 78 | 49 | 98 | 195 |
| sealing | 282 | 298 | 402 | 712 | 738 | 738 |
| proving | 448 | 562 | 662 | 1,188 | 1,212 | 1,612 |
| verifying | 20 | 24 | 39 | 328 | 862 | 1,112 |
| storing | 0 | 1 | 1 | 1 | 1 | 268 |
| anchoring | 115 | 145 | 165 | 195 | 418 | 862 |
| sending | 1 | 1 | 1 | 1 | 13 | 92 |
| crediting | 28 | 39 | 78 | 49 | 98 | 195 |
| caller's credit | 1,120 | 2,417 | 12,993 | 6,865 | 8,229 | 20,201 |
| balance read | 95 | 1,313 | 12,001 | 4,747 | 5,788 | never |
| status check | 172 | 1,458 | 10,920 | 5,386 | 6,623 | never |
| statement page | 442 | 1,699 | 12,435 | 5,521 | 10,650 | never |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| main (5) | 0% | 5% | 1% | 10% | 0% | 14% | 69% | 53% | 30% | 50 | 2.2 |
| shard (155) | 14% | 5% | 9% | 10% | 1% | 16% | 44% | 16% | 63% | 6828 | 130.5 |
| store (6) | 0% | 20% | 9% | 14% | 0% | 17% | 40% | 22% | 26% | 140 | 6.0 |
| teller (64) | 0% | 8% | 5% | 26% | 0% | 23% | 39% | 16% | 62% | 984 | 162.8 |
| verifier (6) | 0% | 6% | 1% | 10% | 0% | 7% | 76% | 63% | 20% | 34 | 1.4 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 3529.3 | 0.89 |
| shard: core | 1049.6 | 0.38 |
| shard: checkpoint | 986.8 | 0.34 |
| shard: tellers | 615.7 | 0.22 |
| shard: log | 209.8 | 0.06 |
| main: core | 21.0 | 0.25 |
| main: verify(0) | 14.7 | 0.28 |
| main: verify(1) | 4.2 | 0.09 |
| main: objects | 3.6 | 0.05 |
| main: log | 1.9 | 0.03 |
| main: clients | 1.5 | 0.02 |
| teller: loop | 516.0 | 0.45 |
| teller: door | 445.6 | 0.42 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 46 | 20,201 | sealing 738 | 5 32 1 11 8 | 55 31 64 47 73 | 0 | 17,924 |
| 7 | 18,940 | verifying 418 | 12 9 2 34 1 | 41 49 64 30 81 | 0 | 16,736 |
| 48 | 15,729 | verifying 862 | 7 48 7 43 18 | 50 20 50 19 38 | 0 | 21 |
| 53 | 15,278 | verifying 612 | 18 34 19 13 1 | 38 26 37 43 79 | 0 | 10,166 |
| 34 | 8,987 | verifying 862 | 43 3 22 11 0 | 22 47 28 41 82 | 0 | 18 |
| 61 | 8,798 | proving 1,612 | 49 62 38 42 16 | 19 19 18 22 50 | 0 | 5 |

## 300,032 a second for 30 s, from 1799567205

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 28 | 37 | 47 | 49 | 98 | 155 |
| sealing | 282 | 298 | 328 | 712 | 738 | 1,088 |
| proving | 432 | 462 | 638 | 738 | 1,112 | 1,188 |
| verifying | 49 | 68 | 88 | 492 | 738 | 988 |
| storing | 1 | 1 | 1 | 1 | 98 | 195 |
| anchoring | 125 | 145 | 155 | 195 | 342 | 492 |
| sending | 1 | 1 | 1 | 1 | 8 | 20 |
| crediting | 28 | 37 | 47 | 49 | 98 | 145 |
| caller's credit | 7,762 | 19,628 | never | never | never | never |
| balance read | 6,627 | 10,846 | never | never | never | never |
| status check | 6,758 | 11,108 | never | never | never | never |
| statement page | 6,922 | 11,149 | never | never | never | never |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| main (5) | 0% | 7% | 2% | 11% | 0% | 17% | 62% | 43% | 31% | 13 | 0.4 |
| shard (160) | 15% | 7% | 7% | 11% | 1% | 14% | 44% | 15% | 64% | 1253 | 28.5 |
| store (6) | 0% | 22% | 10% | 20% | 0% | 8% | 40% | 15% | 13% | 25 | 1.9 |
| teller (64) | 0% | 17% | 7% | 36% | 0% | 17% | 24% | 12% | 58% | 297 | 39.1 |
| verifier (6) | 0% | 14% | 2% | 14% | 0% | 7% | 63% | 59% | 17% | 13 | 0.4 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 623.1 | 0.91 |
| shard: core | 205.0 | 0.38 |
| shard: tellers | 134.6 | 0.23 |
| shard: checkpoint | 94.4 | 0.22 |
| shard: log | 38.0 | 0.06 |
| shard: keys | 31.9 | 0.05 |
| main: core | 3.9 | 0.31 |
| main: checker(1) | 1.5 | 0.19 |
| main: checker(0) | 1.5 | 0.17 |
| main: verify(0) | 1.1 | 0.11 |
| main: checker(2) | 1.0 | 0.12 |
| main: objects | 0.6 | 0.05 |
| main: checker(3) | 0.6 | 0.06 |
| main: verify(1) | 0.4 | 0.05 |
| main: checker(4) | 0.3 | 0.04 |
| main: log | 0.3 | 0.03 |
| main: clients | 0.3 | 0.03 |
| teller: door | 175.4 | 0.95 |
| teller: loop | 118.6 | 0.65 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 0 | never | proving 1,112 | 23 2 2 14 5 | 26 50 54 40 71 | 0 | 2 |
| 1 | never | acknowledging 49 | 2 18 14 18 5 | 50 32 40 34 71 | 0 | 14 |
| 2 | never | storing 49 | 18 4 18 1 8 | 32 49 34 54 67 | 0 | 17 |
| 4 | never | verifying 738 | 42 1 24 19 38 | 20 50 29 34 37 | 0 | 17 |
| 5 | never | verifying 612 | 1 3 19 12 38 | 50 47 34 45 37 | 0 | 11 |
| 6 | never | storing 98 | 3 9 12 4 26 | 47 36 45 53 54 | 0 | 19 |

## 600,189 a second for 25 s, from 1799567320

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 28 | 33 | 43 | 49 | 92 | 98 |
| sealing | 298 | 312 | 328 | 712 | 738 | 738 |
| proving | 448 | 538 | 638 | 1,188 | 1,212 | 1,362 |
| verifying | 145 | 175 | 195 | 862 | 1,112 | 1,612 |
| storing | 1 | 1 | 165 | 688 | 938 | 1,362 |
| anchoring | 135 | 145 | 155 | 268 | 612 | 1,112 |
| sending | 1 | 1 | 1 | 1 | 5 | 17 |
| crediting | 28 | 33 | 43 | 49 | 88 | 98 |
| caller's credit | 1,314 | 1,455 | 1,626 | 2,076 | 2,509 | 2,953 |
| balance read | 123 | 178 | 412 | 223 | 514 | 1,463 |
| status check | 135 | 198 | 467 | 361 | 572 | 1,523 |
| statement page | 218 | 356 | 814 | 451 | 740 | 1,955 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| main (5) | 0% | 12% | 3% | 16% | 1% | 8% | 60% | 51% | 18% | 10 | 0.4 |
| shard (160) | 15% | 7% | 6% | 10% | 1% | 12% | 49% | 17% | 57% | 595 | 12.1 |
| store (6) | 0% | 22% | 11% | 25% | 0% | 14% | 28% | 9% | 29% | 14 | 1.5 |
| teller (64) | 0% | 22% | 7% | 22% | 0% | 16% | 33% | 10% | 56% | 181 | 13.1 |
| verifier (6) | 0% | 19% | 3% | 18% | 0% | 16% | 44% | 35% | 34% | 9 | 0.3 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 311.1 | 0.90 |
| shard: core | 89.8 | 0.37 |
| shard: checkpoint | 58.0 | 0.18 |
| shard: tellers | 40.0 | 0.18 |
| shard: seal | 16.6 | 0.07 |
| shard: clients | 15.2 | 0.11 |
| shard: log | 13.7 | 0.05 |
| shard: archive | 12.0 | 0.06 |
| main: core | 2.4 | 0.35 |
| main: checker(1) | 1.2 | 0.21 |
| main: checker(0) | 1.1 | 0.20 |
| main: peers | 0.8 | 0.16 |
| main: checker(2) | 0.8 | 0.14 |
| main: verify(0) | 0.7 | 0.13 |
| main: checker(3) | 0.5 | 0.09 |
| main: objects | 0.4 | 0.06 |
| main: spool | 0.4 | 0.06 |
| main: checker(4) | 0.3 | 0.07 |
| main: verify(1) | 0.3 | 0.06 |
| main: checker(5) | 0.2 | 0.05 |
| main: checker(6) | 0.2 | 0.04 |
| teller: door | 133.0 | 1.47 |
| teller: loop | 46.8 | 0.52 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 57 | 2,953 | verifying 1,612 | 26 25 14 15 8 | 28 28 40 45 69 | 0 | 2 |
| 26 | 2,757 | storing 862 | 0 6 17 0 34 | 54 45 43 59 45 | 0 | 26 |
| 32 | 2,695 | anchoring 862 | 2 44 12 1 0 | 45 20 41 57 89 | 0 | 3 |
| 44 | 2,656 | anchoring 1,112 | 4 2 23 12 3 | 48 50 39 50 82 | 0 | 2 |
| 53 | 2,650 | storing 1,188 | 8 28 4 3 1 | 37 30 51 51 86 | 0 | 17 |
| 2 | 2,597 | storing 1,112 | 11 6 17 1 4 | 40 43 40 58 81 | 0 | 18 |
