# Times at full size, at ebf45e4f

The output of `python3 -m scripts.full_size times`, for [decision 610](../../decisions/610-where-the-time-goes.md). The third run was routed by payer, and the others went to any teller.

## 49,928 a second for 20 s, from 1799570828

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 37 | 43 | 58 | 88 | 145 | 185 |
| sealing | 282 | 298 | 328 | 712 | 738 | 738 |
| proving | 298 | 342 | 388 | 1,138 | 1,188 | 1,388 |
| verifying | 37 | 47 | 58 | 282 | 432 | 1,138 |
| storing | 0 | 1 | 1 | 1 | 78 | 155 |
| anchoring | 82 | 115 | 155 | 195 | 342 | 888 |
| sending | 1 | 1 | 1 | 1 | 12 | 82 |
| crediting | 37 | 43 | 58 | 88 | 155 | 195 |
| caller's credit | 955 | 1,038 | 1,161 | 1,412 | 1,788 | 2,671 |
| balance read | 95 | 119 | 139 | 291 | 433 | 2,067 |
| status check | 103 | 130 | 152 | 350 | 473 | 2,039 |
| statement page | 282 | 342 | 444 | 555 | 850 | 2,154 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| main (5) | 0% | 4% | 2% | 11% | 1% | 17% | 65% | 54% | 26% | 49 | 2.1 |
| shard (160) | 15% | 4% | 9% | 10% | 1% | 19% | 42% | 20% | 64% | 7180 | 116.4 |
| store (6) | 0% | 19% | 9% | 15% | 0% | 18% | 40% | 21% | 43% | 135 | 6.7 |
| teller (64) | 0% | 8% | 4% | 23% | 0% | 22% | 43% | 24% | 60% | 915 | 118.6 |
| verifier (15) | 0% | 4% | 1% | 7% | 0% | 7% | 81% | 63% | 24% | 54 | 2.0 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 3881.6 | 1.43 |
| shard: core | 1039.9 | 0.37 |
| shard: checkpoint | 976.5 | 0.44 |
| shard: tellers | 627.8 | 0.25 |
| shard: log | 147.6 | 0.04 |
| main: core | 24.5 | 0.32 |
| main: verify(0) | 9.2 | 0.21 |
| main: log | 4.5 | 0.05 |
| main: objects | 3.8 | 0.05 |
| main: verify(1) | 2.3 | 0.06 |
| main: clients | 1.4 | 0.02 |
| main: archive | 1.1 | 0.01 |
| teller: loop | 466.8 | 0.45 |
| teller: door | 436.2 | 0.43 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 30 | 2,671 | storing 13 | 2 8 0 61 8 | 44 39 55 22 72 | 0 | 11 |
| 33 | 2,587 | verifying 1,138 | 13 10 31 7 25 | 35 32 33 45 57 | 0 | 10 |
| 63 | 2,226 | verifying 1,138 | 11 58 50 33 40 | 29 23 25 23 41 | 0 | 10 |
| 3 | 2,222 | verifying 888 | 13 2 3 26 1 | 36 43 52 39 84 | 0 | 10 |
| 62 | 2,087 | verifying 1,138 | 7 11 11 50 40 | 33 29 41 25 41 | 0 | 12 |
| 31 | 2,072 | verifying 432 | 8 22 60 5 8 | 38 29 21 49 72 | 0 | 12 |

## 299,982 a second for 40 s, from 1799570872

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 37 | 45 | 68 | 92 | 135 | 478 |
| sealing | 298 | 312 | 358 | 712 | 738 | 1,062 |
| proving | 298 | 372 | 418 | 1,138 | 1,188 | 1,538 |
| verifying | 72 | 98 | 165 | 538 | 938 | 1,138 |
| storing | 1 | 1 | 1 | 155 | 282 | 1,038 |
| anchoring | 135 | 155 | 175 | 312 | 432 | 788 |
| sending | 1 | 1 | 1 | 1 | 12 | 58 |
| crediting | 37 | 45 | 72 | 92 | 135 | 512 |
| caller's credit | 1,124 | 1,288 | 1,356 | 1,727 | 2,150 | 3,119 |
| balance read | 130 | 162 | 259 | 338 | 481 | 1,379 |
| status check | 133 | 160 | 256 | 366 | 497 | 1,281 |
| statement page | 345 | 459 | 605 | 668 | 920 | 2,775 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| main (5) | 0% | 4% | 2% | 11% | 1% | 24% | 57% | 42% | 38% | 9 | 0.4 |
| shard (160) | 15% | 7% | 7% | 9% | 1% | 20% | 41% | 16% | 68% | 1222 | 21.4 |
| store (6) | 0% | 21% | 11% | 22% | 0% | 13% | 33% | 18% | 35% | 25 | 2.2 |
| teller (64) | 0% | 16% | 5% | 30% | 0% | 16% | 34% | 18% | 62% | 261 | 30.6 |
| verifier (15) | 0% | 9% | 2% | 10% | 0% | 10% | 69% | 58% | 26% | 21 | 0.6 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 648.0 | 1.54 |
| shard: core | 198.0 | 0.44 |
| shard: tellers | 126.5 | 0.29 |
| shard: checkpoint | 45.5 | 0.09 |
| shard: seal | 39.5 | 0.11 |
| shard: keys | 26.2 | 0.05 |
| shard: log | 24.8 | 0.04 |
| main: core | 4.0 | 0.28 |
| main: checker(0) | 0.7 | 0.10 |
| main: log | 0.7 | 0.05 |
| main: objects | 0.6 | 0.05 |
| main: checker(1) | 0.6 | 0.08 |
| main: verify(0) | 0.5 | 0.06 |
| main: checker(2) | 0.5 | 0.07 |
| main: clients | 0.3 | 0.02 |
| main: checker(3) | 0.3 | 0.04 |
| teller: door | 158.4 | 0.93 |
| teller: loop | 99.6 | 0.58 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 40 | 3,119 | storing 1,038 | 64 25 62 6 1 | 18 32 19 43 72 | 1 | 9 |
| 22 | 2,605 | verifying 1,038 | 35 43 29 28 19 | 24 30 33 25 58 | 0 | 13 |
| 28 | 2,304 | verifying 1,138 | 43 26 18 12 6 | 23 30 33 49 76 | 0 | 16 |
| 17 | 2,226 | verifying 1,038 | 63 22 28 19 2 | 20 30 29 35 71 | 1 | 9 |
| 27 | 2,161 | verifying 1,038 | 12 43 37 18 2 | 33 23 37 33 78 | 0 | 14 |
| 45 | 2,159 | verifying 938 | 48 24 20 25 5 | 26 28 37 32 70 | 0 | 9 |

## 600,103 a second for 30 s, from 1799570960

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 30 | 43 | 47 | 82 | 98 | 492 |
| sealing | 298 | 312 | 372 | 712 | 738 | 2,450 |
| proving | 312 | 372 | 432 | 838 | 1,188 | 2,350 |
| verifying | 98 | 155 | 282 | 838 | 1,588 | 2,350 |
| storing | 1 | 1 | 1 | 1,088 | 1,338 | 1,838 |
| anchoring | 145 | 155 | 165 | 328 | 838 | 2,350 |
| sending | 1 | 1 | 1 | 1 | 7 | 37 |
| crediting | 33 | 43 | 49 | 82 | 98 | 738 |
| caller's credit | 1,093 | 1,293 | 1,715 | 2,304 | 2,867 | 6,406 |
| balance read | 80 | 122 | 230 | 225 | 494 | never |
| status check | 96 | 148 | 272 | 367 | 581 | never |
| statement page | 226 | 355 | 495 | 472 | 978 | never |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| main (5) | 0% | 7% | 4% | 14% | 1% | 25% | 47% | 36% | 35% | 8 | 0.3 |
| shard (160) | 15% | 6% | 6% | 8% | 1% | 19% | 45% | 20% | 64% | 581 | 9.1 |
| store (6) | 0% | 21% | 12% | 26% | 0% | 13% | 29% | 9% | 32% | 13 | 1.5 |
| teller (64) | 0% | 20% | 6% | 16% | 0% | 12% | 46% | 11% | 61% | 163 | 10.7 |
| verifier (15) | 0% | 12% | 2% | 13% | 0% | 14% | 58% | 38% | 45% | 15 | 0.4 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 325.6 | 1.54 |
| shard: core | 89.9 | 0.52 |
| shard: checkpoint | 30.2 | 0.16 |
| shard: seal | 30.1 | 0.11 |
| shard: tellers | 28.7 | 0.17 |
| shard: log | 14.1 | 0.06 |
| shard: archive | 13.5 | 0.06 |
| main: core | 2.5 | 0.32 |
| main: peers | 1.4 | 0.24 |
| main: spool | 0.8 | 0.11 |
| main: objects | 0.5 | 0.07 |
| main: checker(0) | 0.4 | 0.07 |
| main: checker(1) | 0.4 | 0.06 |
| main: verify(0) | 0.3 | 0.05 |
| main: log | 0.3 | 0.04 |
| main: checker(2) | 0.3 | 0.05 |
| main: checker(3) | 0.2 | 0.03 |
| teller: door | 125.5 | 1.84 |
| teller: loop | 37.0 | 0.58 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 25 | 6,406 | proving 1,588 | 22 19 1 16 1 | 30 32 49 37 86 | 0 | 20 |
| 5 | 4,180 | proving 1,338 | 26 48 17 7 2 | 32 23 43 40 73 | 0 | 15 |
| 45 | 3,813 | sealing 2,450 | 59 4 15 33 2 | 20 45 32 36 78 | 1 | 1 |
| 49 | 3,785 | anchoring 2,350 | 4 43 8 5 14 | 53 30 51 47 71 | 0 | 2 |
| 26 | 3,576 | anchoring 1,588 | 19 22 16 40 7 | 32 27 37 34 63 | 1 | 3 |
| 44 | 3,412 | verifying 2,350 | 28 59 35 15 2 | 29 20 34 32 78 | 0 | 12 |

## 599,734 a second for 30 s, from 1799571016

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 39 | 47 | 72 | 98 | 175 | 195 |
| sealing | 298 | 328 | 358 | 738 | 738 | 738 |
| proving | 342 | 418 | 432 | 1,088 | 1,338 | 2,350 |
| verifying | 92 | 155 | 342 | 838 | 1,188 | 1,588 |
| storing | 1 | 1 | 1 | 838 | 1,088 | 1,338 |
| anchoring | 222 | 252 | 282 | 588 | 1,088 | 1,588 |
| sending | 1 | 1 | 1 | 1 | 24 | 68 |
| crediting | 39 | 49 | 72 | 98 | 175 | 252 |
| caller's credit | 1,410 | 1,644 | 2,103 | 2,445 | 2,812 | 5,173 |
| balance read | 170 | 231 | 763 | 453 | 673 | 4,018 |
| status check | 173 | 224 | 781 | 451 | 716 | 4,008 |
| statement page | 413 | 561 | 1,015 | 853 | 1,290 | 4,139 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| main (5) | 0% | 7% | 4% | 13% | 1% | 26% | 49% | 25% | 55% | 7 | 0.3 |
| shard (160) | 15% | 9% | 7% | 9% | 1% | 20% | 39% | 16% | 67% | 676 | 12.6 |
| store (6) | 0% | 21% | 11% | 26% | 0% | 13% | 29% | 9% | 33% | 12 | 1.5 |
| teller (64) | 0% | 23% | 5% | 33% | 0% | 15% | 25% | 13% | 60% | 176 | 16.7 |
| verifier (15) | 0% | 14% | 2% | 13% | 0% | 11% | 61% | 37% | 45% | 16 | 0.4 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 330.7 | 1.56 |
| shard: core | 111.8 | 0.55 |
| shard: tellers | 66.0 | 0.29 |
| shard: seal | 31.2 | 0.10 |
| shard: checkpoint | 22.9 | 0.09 |
| shard: keys | 15.8 | 0.07 |
| shard: archive | 14.6 | 0.06 |
| shard: check | 14.0 | 0.07 |
| main: core | 2.4 | 0.32 |
| main: peers | 1.0 | 0.22 |
| main: spool | 0.7 | 0.10 |
| main: objects | 0.4 | 0.06 |
| main: checker(1) | 0.4 | 0.08 |
| main: checker(0) | 0.4 | 0.07 |
| main: verify(0) | 0.4 | 0.06 |
| main: checker(2) | 0.3 | 0.05 |
| main: log | 0.2 | 0.04 |
| main: checker(3) | 0.2 | 0.03 |
| teller: door | 114.6 | 1.40 |
| teller: loop | 59.9 | 0.69 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 9 | 5,173 | sealing 738 | 3 28 36 10 13 | 34 31 34 38 67 | 0 | 37 |
| 55 | 4,090 | storing 1,088 | 15 12 23 14 12 | 29 33 31 41 59 | 0 | 31 |
| 31 | 3,414 | proving 2,350 | 42 9 52 11 4 | 22 31 22 35 67 | 0 | 11 |
| 0 | 3,312 | verifying 1,412 | 46 23 2 19 7 | 22 31 35 45 71 | 0 | 30 |
| 61 | 3,021 | proving 1,088 | 15 10 24 5 14 | 33 30 38 41 70 | 0 | 58 |
| 44 | 2,957 | storing 1,088 | 57 55 22 18 2 | 19 25 30 30 74 | 0 | 16 |

## 1,000,034 a second for 20 s, from 1799571172

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 39 | 58 | 72 | 98 | 175 | 222 |
| sealing | 312 | 342 | 358 | 738 | 738 | 788 |
| proving | 448 | 478 | 688 | 1,238 | 1,338 | 2,350 |
| verifying | 135 | 208 | 402 | 1,088 | 1,588 | 2,650 |
| storing | 1 | 1 | 1 | 688 | 912 | 1,588 |
| anchoring | 135 | 155 | 165 | 402 | 1,088 | 1,588 |
| sending | 1 | 1 | 1 | 1 | 16 | 72 |
| crediting | 39 | 58 | 72 | 98 | 155 | 252 |
| caller's credit | 1,630 | 2,070 | 10,043 | 2,554 | 3,797 | 17,531 |
| balance read | 274 | 497 | 9,576 | 915 | never | never |
| status check | 275 | 498 | 9,568 | 1,036 | never | never |
| statement page | 570 | 1,014 | 9,585 | 1,632 | never | never |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| main (5) | 0% | 10% | 4% | 14% | 1% | 21% | 50% | 30% | 46% | 6 | 0.2 |
| shard (160) | 16% | 12% | 8% | 9% | 1% | 20% | 35% | 12% | 69% | 456 | 8.6 |
| store (6) | 0% | 22% | 12% | 33% | 0% | 11% | 23% | 13% | 27% | 8 | 1.2 |
| teller (64) | 0% | 30% | 5% | 35% | 0% | 15% | 14% | 8% | 59% | 137 | 10.0 |
| verifier (15) | 0% | 18% | 3% | 14% | 0% | 16% | 49% | 20% | 57% | 13 | 0.3 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 200.9 | 1.42 |
| shard: core | 75.5 | 0.62 |
| shard: tellers | 39.2 | 0.30 |
| shard: checkpoint | 25.8 | 0.15 |
| shard: archive | 13.6 | 0.10 |
| shard: seal | 12.2 | 0.09 |
| shard: checker(0) | 10.5 | 0.08 |
| shard: check | 10.0 | 0.08 |
| shard: query | 9.8 | 0.16 |
| shard: keys | 9.4 | 0.06 |
| shard: storefinal | 9.2 | 0.07 |
| main: core | 1.5 | 0.33 |
| main: peers | 0.7 | 0.18 |
| main: checker(1) | 0.5 | 0.13 |
| main: checker(0) | 0.4 | 0.11 |
| main: verify(0) | 0.4 | 0.11 |
| main: spool | 0.4 | 0.08 |
| main: checker(2) | 0.4 | 0.10 |
| main: checker(3) | 0.2 | 0.07 |
| main: objects | 0.2 | 0.05 |
| main: checker(4) | 0.2 | 0.05 |
| main: log | 0.2 | 0.04 |
| main: checker(5) | 0.1 | 0.04 |
| main: verify(1) | 0.1 | 0.04 |
| main: checker(6) | 0.1 | 0.04 |
| teller: door | 94.9 | 1.79 |
| teller: loop | 41.0 | 0.75 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 55 | 17,531 | storing 862 | 7 23 35 7 22 | 31 29 26 40 47 | 0 | 52 |
| 22 | 6,136 | verifying 1,438 | 33 33 8 14 6 | 22 23 36 32 68 | 0 | 18 |
| 57 | 5,505 | verifying 2,650 | 9 19 15 49 3 | 35 30 45 23 65 | 0 | 43 |
| 42 | 5,390 | verifying 1,338 | 36 10 43 0 12 | 21 35 23 41 61 | 0 | 40 |
| 44 | 5,120 | anchoring 588 | 46 59 12 24 7 | 25 20 31 26 58 | 0 | 36 |
| 9 | 5,095 | storing 838 | 13 7 49 19 0 | 28 33 21 38 69 | 0 | 39 |
