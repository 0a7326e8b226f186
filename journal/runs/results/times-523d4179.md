# Times at full size, at 523d4179

The output of `python3 -m scripts.full_size times`, for [decision 866](../../decisions/866-the-worst-shard-after-the-changes.md). The first load began about 7 s late. The third is the main job, and a step of its timeline is 10 s. The last load ran inside the one before it.

## 599,795 a second for 20 s, from 1799625014

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 35 | 39 | 68 | 92 | 98 | 432 |
| sealing | 312 | 358 | 372 | 738 | 738 | 938 |
| proving | 448 | 492 | 638 | 1,238 | 1,238 | 2,250 |
| verifying | 16 | 24 | 31 | 812 | 1,312 | 2,250 |
| storing | 1 | 1 | 1 | 82 | 238 | 562 |
| anchoring | 82 | 88 | 105 | 312 | 812 | 1,062 |
| sending | 0 | 1 | 1 | 1 | 1 | 58 |
| crediting | 33 | 37 | 62 | 82 | 98 | 222 |
| caller's credit | 7,295 | 10,134 | 19,415 | 16,728 | 20,660 | 33,341 |
| balance read | 9,011 | never | never | never | never | never |
| status check | 9,413 | never | never | never | never | never |
| statement page | 9,511 | never | never | never | never | never |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 1,125 | 1,175 | 1,275 | 4,550 | 4,550 | 4,850 |
| call getAccount 200 | 152 | 182 | 242 | 488 | 925 | 975 |
| call getAccount 429 | 212 | 242 | 288 | 488 | 925 | 975 |
| call getKey 200 | 152 | 182 | 242 | 488 | 925 | 1,025 |
| call getKey 404 | 212 | 288 | 412 | 875 | 1,125 | 1,475 |
| call getKey 429 | 212 | 242 | 288 | 488 | 925 | 975 |
| call getStatement 200 | 362 | 412 | 525 | 975 | 1,375 | 2,450 |
| call getStatement 429 | 212 | 242 | 288 | 488 | 925 | 975 |
| call metrics 200 | 2 | 2 | 2 | 5 | 5 | 5 |
| stage batch answer | 87 | 108 | 122 | 245 | 295 | 588 |
| stage batch held | 1 | 9 | 11 | 39 | 42 | 44 |
| stage batch member | 33 | 34 | 34 | 108 | 110 | 110 |
| stage batch tick | 1 | 2 | 2 | 29 | 37 | 93 |
| stage batch wire | 46 | 67 | 73 | 102 | 156 | 450 |
| stage credit answer | 48 | 50 | 52 | 162 | 205 | 295 |
| stage credit held | 1 | 1 | 1 | 31 | 35 | 36 |
| stage credit member | 1 | 1 | 1 | 19 | 27 | 28 |
| stage credit wire | 34 | 44 | 54 | 93 | 134 | 265 |
| stage finality answer | 912 | 938 | 962 | 3,950 | 3,950 | 4,250 |
| stage finality held | 4 | 11 | 11 | 39 | 40 | 40 |
| stage finality member | 205 | 215 | 215 | 295 | 295 | 295 |
| stage finality wire | 44 | 63 | 67 | 99 | 152 | 450 |
| stage lookup answer | 56 | 75 | 99 | 158 | 255 | 470 |
| stage lookup held | 1 | 1 | 4 | 38 | 39 | 39 |
| stage lookup member | 1 | 1 | 1 | 24 | 24 | 25 |
| stage lookup tick | 20 | 21 | 21 | 58 | 58 | 60 |
| stage lookup wire | 37 | 56 | 85 | 104 | 170 | 450 |
| stage ranges held | 1 | 1 | 1 | 5 | 6 | 6 |
| stage ranges member | 26 | 26 | 26 | 91 | 95 | 99 |
| stage ranges wire | 32 | 50 | 73 | 93 | 156 | 390 |
| stage read answer | 71 | 95 | 140 | 295 | 430 | 588 |
| stage read held | 1 | 1 | 1 | 3 | 4 | 4 |
| stage read member | 26 | 27 | 27 | 108 | 116 | 128 |
| stage read tick | 11 | 13 | 13 | 48 | 48 | 50 |
| stage read wire | 34 | 54 | 85 | 99 | 156 | 430 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (32) | 0% | 21% | 17% | 17% | 0% | 7% | 39% | 30% | 25% | 95 | 3.5 |
| main (5) | 0% | 5% | 5% | 16% | 1% | 15% | 58% | 33% | 42% | 3 | 0.2 |
| shard (160) | 11% | 6% | 7% | 9% | 1% | 6% | 61% | 34% | 45% | 441 | 8.3 |
| store (10) | 0% | 10% | 7% | 15% | 0% | 9% | 60% | 41% | 34% | 14 | 1.5 |
| teller (32) | 0% | 24% | 7% | 14% | 0% | 5% | 49% | 39% | 25% | 137 | 5.4 |
| verifier (13) | 0% | 12% | 4% | 15% | 0% | 5% | 63% | 41% | 43% | 15 | 0.4 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 203.8 | 0.91 |
| shard: core | 64.7 | 0.23 |
| shard: checkpoint | 56.5 | 0.24 |
| shard: tellers | 23.6 | 0.12 |
| shard: seal | 17.2 | 0.12 |
| shard: archive | 12.2 | 0.05 |
| main: core | 1.5 | 0.22 |
| main: spool | 0.6 | 0.10 |
| main: objects | 0.4 | 0.05 |
| main: peers | 0.3 | 0.05 |
| main: log | 0.2 | 0.02 |
| main: offload | 0.1 | 0.03 |
| main: clients | 0.1 | 0.01 |
| teller: door | 104.7 | 2.21 |
| teller: loop | 17.8 | 0.44 |
| teller: links | 12.2 | 0.28 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 60 | 33,341 | crediting 98 | 44 4 18 1 3 | 38 59 45 63 70 | 0 | 22,954 |
| 28 | 33,260 | storing 125 | 1 4 0 5 3 | 64 63 65 65 70 | 0 | 22,954 |
| 12 | 25,985 | anchoring 388 | 2 9 1 31 10 | 56 54 57 49 72 | 1 | 15,892 |
| 44 | 25,854 | storing 562 | 1 1 5 2 10 | 62 63 60 61 72 | 0 | 15,892 |
| 47 | 21,692 | verifying 1,312 | 1 1 4 0 1 | 62 61 60 60 81 | 0 | 10,191 |
| 15 | 21,414 | storing 238 | 0 0 4 1 1 | 64 62 59 67 81 | 0 | 10,191 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 9,503 | 21,627 | 37,224 |
| 5 | 6,455 | 21,365 | 32,244 |
| 10 | 3,703 | 23,593 | 31,850 |
| 15 | 7,438 | 24,904 | 30,671 |

The most elections on one shard: 1

## 600,157 a second for 15 s, from 1799625115

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 31 | 35 | 39 | 49 | 82 | 98 |
| sealing | 298 | 298 | 312 | 712 | 738 | 738 |
| proving | 282 | 298 | 312 | 1,162 | 1,212 | 1,212 |
| verifying | 43 | 47 | 62 | 165 | 185 | 3,650 |
| storing | 0 | 1 | 1 | 1 | 5 | 298 |
| anchoring | 78 | 98 | 125 | 185 | 195 | 3,650 |
| sending | 1 | 1 | 1 | 1 | 1 | 1 |
| crediting | 33 | 35 | 41 | 49 | 98 | 98 |
| caller's credit | 967 | 1,007 | 1,140 | 1,329 | 1,416 | 4,465 |
| balance read | 112 | 125 | 145 | 319 | 349 | 371 |
| status check | 110 | 123 | 135 | 298 | 322 | 339 |
| statement page | 287 | 320 | 406 | 606 | 676 | 815 |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 875 | 925 | 1,125 | 1,475 | 1,475 | 1,875 |
| call getAccount 200 | 82 | 138 | 198 | 242 | 412 | 775 |
| call getKey 200 | 82 | 122 | 182 | 242 | 262 | 725 |
| call getStatement 200 | 242 | 338 | 462 | 488 | 925 | 1,275 |
| call metrics 200 | 2 | 2 | 2 | 5 | 5 | 5 |
| stage batch answer | 75 | 91 | 128 | 138 | 186 | 430 |
| stage batch held | 8 | 24 | 25 | 40 | 44 | 46 |
| stage batch member | 32 | 32 | 32 | 58 | 58 | 58 |
| stage batch tick | 1 | 1 | 1 | 28 | 32 | 33 |
| stage batch wire | 30 | 48 | 87 | 77 | 126 | 295 |
| stage credit answer | 48 | 52 | 61 | 116 | 134 | 235 |
| stage credit held | 1 | 22 | 23 | 34 | 38 | 38 |
| stage credit member | 1 | 1 | 1 | 6 | 8 | 9 |
| stage credit wire | 29 | 46 | 79 | 73 | 122 | 275 |
| stage finality answer | 712 | 712 | 712 | 1,162 | 1,188 | 1,212 |
| stage finality held | 12 | 16 | 17 | 40 | 40 | 40 |
| stage finality member | 182 | 205 | 205 | 295 | 295 | 295 |
| stage finality wire | 30 | 48 | 91 | 77 | 126 | 295 |
| stage lookup answer | 52 | 69 | 122 | 102 | 158 | 430 |
| stage lookup held | 21 | 21 | 22 | 39 | 39 | 39 |
| stage lookup member | 1 | 1 | 1 | 10 | 11 | 12 |
| stage lookup tick | 21 | 22 | 23 | 60 | 65 | 67 |
| stage lookup wire | 26 | 44 | 102 | 85 | 128 | 295 |
| stage ranges held | 1 | 1 | 1 | 4 | 5 | 5 |
| stage ranges member | 26 | 26 | 26 | 54 | 56 | 61 |
| stage ranges wire | 19 | 39 | 89 | 69 | 114 | 310 |
| stage read answer | 58 | 81 | 152 | 186 | 275 | 490 |
| stage read held | 1 | 1 | 1 | 3 | 3 | 3 |
| stage read member | 26 | 26 | 26 | 60 | 63 | 77 |
| stage read tick | 16 | 17 | 17 | 52 | 54 | 54 |
| stage read wire | 20 | 40 | 97 | 73 | 126 | 330 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (32) | 0% | 13% | 4% | 17% | 0% | 8% | 58% | 31% | 38% | 50 | 3.2 |
| main (5) | 0% | 6% | 3% | 15% | 1% | 13% | 62% | 48% | 25% | 3 | 0.2 |
| shard (160) | 17% | 9% | 7% | 12% | 1% | 8% | 45% | 22% | 55% | 615 | 10.8 |
| store (10) | 0% | 16% | 9% | 19% | 0% | 8% | 48% | 31% | 33% | 21 | 2.0 |
| teller (32) | 0% | 30% | 5% | 18% | 0% | 13% | 33% | 20% | 54% | 153 | 6.6 |
| verifier (13) | 0% | 18% | 3% | 18% | 0% | 9% | 52% | 40% | 47% | 18 | 0.5 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 317.0 | 1.48 |
| shard: core | 95.1 | 0.37 |
| shard: checkpoint | 48.6 | 0.19 |
| shard: tellers | 39.7 | 0.15 |
| shard: seal | 26.9 | 0.10 |
| shard: keys | 16.8 | 0.05 |
| shard: check | 14.3 | 0.05 |
| shard: archive | 13.2 | 0.04 |
| main: core | 1.8 | 0.30 |
| main: objects | 0.4 | 0.07 |
| main: log | 0.3 | 0.05 |
| main: storefinal | 0.1 | 0.01 |
| main: archive | 0.1 | 0.01 |
| teller: door | 108.7 | 2.65 |
| teller: loop | 23.5 | 0.62 |
| teller: links | 19.5 | 0.44 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 43 | 4,465 | verifying 3,650 | 29 55 1 43 0 | 39 22 33 27 55 | 1 | 9 |
| 9 | 2,306 | verifying 1,162 | 1 2 31 28 1 | 28 34 40 42 52 | 0 | 9 |
| 10 | 1,562 | verifying 448 | 33 24 4 7 6 | 36 35 29 33 60 | 1 | 18 |
| 26 | 1,457 | acknowledging 98 | 2 29 28 1 1 | 33 39 42 33 54 | 1 | 9 |
| 27 | 1,454 | verifying 298 | 24 1 7 3 15 | 35 35 33 38 62 | 1 | 9 |
| 57 | 1,454 | crediting 98 | 39 33 4 4 0 | 32 36 37 29 73 | 1 | 10 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 999 | 1,475 | 2,949 |
| 5 | 967 | 1,343 | 2,261 |
| 10 | 958 | 1,417 | 4,784 |

The most elections on one shard: 1

## 600,060 a second for 180 s, from 1799625220

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 31 | 33 | 37 | 49 | 49 | 98 |
| sealing | 298 | 298 | 298 | 712 | 712 | 738 |
| proving | 282 | 282 | 298 | 478 | 492 | 612 |
| verifying | 58 | 62 | 62 | 185 | 195 | 372 |
| storing | 1 | 1 | 1 | 252 | 298 | 328 |
| anchoring | 82 | 98 | 125 | 195 | 195 | 252 |
| sending | 1 | 1 | 1 | 1 | 1 | 4 |
| crediting | 33 | 35 | 37 | 49 | 78 | 105 |
| caller's credit | 1,005 | 1,046 | 1,064 | 1,425 | 1,523 | 1,633 |
| balance read | 120 | 132 | 161 | 378 | 401 | 580 |
| status check | 119 | 130 | 156 | 358 | 377 | 566 |
| statement page | 279 | 317 | 339 | 684 | 796 | 900 |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 925 | 1,025 | 1,075 | 1,475 | 1,475 | 1,725 |
| call getAccount 200 | 88 | 122 | 152 | 242 | 462 | 488 |
| call getAccount 429 | 228 | 362 | 438 | 488 | 925 | 975 |
| call getKey 200 | 82 | 138 | 152 | 242 | 462 | 488 |
| call getKey 404 | 182 | 212 | 338 | 462 | 488 | 975 |
| call getKey 429 | 242 | 362 | 438 | 488 | 925 | 975 |
| call getStatement 200 | 228 | 312 | 338 | 775 | 975 | 1,075 |
| call getStatement 429 | 338 | 362 | 462 | 488 | 975 | 975 |
| call metrics 200 | 2 | 2 | 2 | 5 | 5 | 5 |
| stage batch answer | 83 | 99 | 116 | 146 | 285 | 350 |
| stage batch held | 8 | 24 | 25 | 40 | 46 | 46 |
| stage batch member | 32 | 32 | 32 | 50 | 50 | 50 |
| stage batch tick | 1 | 1 | 1 | 26 | 29 | 30 |
| stage batch wire | 33 | 58 | 71 | 89 | 235 | 295 |
| stage credit answer | 48 | 50 | 52 | 110 | 150 | 178 |
| stage credit held | 1 | 22 | 22 | 32 | 36 | 36 |
| stage credit member | 1 | 1 | 1 | 6 | 6 | 7 |
| stage credit wire | 32 | 56 | 65 | 83 | 198 | 275 |
| stage finality answer | 738 | 738 | 738 | 1,188 | 1,212 | 1,212 |
| stage finality held | 12 | 16 | 17 | 40 | 40 | 40 |
| stage finality member | 182 | 198 | 205 | 295 | 295 | 295 |
| stage finality wire | 34 | 61 | 79 | 87 | 255 | 295 |
| stage lookup answer | 56 | 73 | 87 | 120 | 265 | 330 |
| stage lookup held | 21 | 22 | 22 | 37 | 38 | 38 |
| stage lookup member | 1 | 1 | 1 | 8 | 8 | 8 |
| stage lookup tick | 22 | 23 | 23 | 60 | 63 | 67 |
| stage lookup wire | 30 | 50 | 81 | 99 | 265 | 295 |
| stage ranges held | 1 | 1 | 1 | 4 | 4 | 4 |
| stage ranges member | 25 | 25 | 25 | 50 | 50 | 52 |
| stage ranges wire | 24 | 44 | 67 | 79 | 225 | 285 |
| stage read answer | 61 | 81 | 102 | 194 | 390 | 470 |
| stage read held | 1 | 1 | 1 | 2 | 3 | 3 |
| stage read member | 26 | 26 | 26 | 52 | 60 | 69 |
| stage read tick | 16 | 17 | 18 | 54 | 54 | 56 |
| stage read wire | 26 | 46 | 75 | 89 | 245 | 295 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (32) | 0% | 13% | 4% | 18% | 0% | 10% | 54% | 33% | 37% | 53 | 3.6 |
| main (5) | 0% | 12% | 6% | 24% | 2% | 15% | 42% | 15% | 62% | 6 | 0.3 |
| shard (160) | 17% | 8% | 7% | 12% | 1% | 8% | 47% | 23% | 54% | 591 | 11.2 |
| store (10) | 0% | 15% | 9% | 18% | 0% | 14% | 44% | 23% | 46% | 20 | 1.9 |
| teller (32) | 0% | 31% | 6% | 18% | 0% | 15% | 31% | 20% | 46% | 154 | 6.9 |
| verifier (13) | 0% | 17% | 3% | 18% | 0% | 12% | 51% | 37% | 40% | 17 | 0.5 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 318.0 | 1.44 |
| shard: core | 93.1 | 0.32 |
| shard: tellers | 39.1 | 0.14 |
| shard: seal | 27.6 | 0.09 |
| shard: checkpoint | 23.0 | 0.06 |
| shard: keys | 17.1 | 0.05 |
| shard: check | 13.9 | 0.04 |
| shard: archive | 13.4 | 0.04 |
| main: core | 2.4 | 0.34 |
| main: spool | 0.7 | 0.11 |
| main: peers | 0.5 | 0.11 |
| main: objects | 0.5 | 0.09 |
| main: log | 0.3 | 0.03 |
| main: checker(1) | 0.2 | 0.06 |
| main: checker(0) | 0.2 | 0.06 |
| main: checker(2) | 0.2 | 0.05 |
| main: checker(3) | 0.2 | 0.05 |
| main: verify(0) | 0.1 | 0.04 |
| main: offload | 0.1 | 0.02 |
| teller: door | 111.0 | 2.68 |
| teller: loop | 22.9 | 0.63 |
| teller: links | 19.3 | 0.44 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 25 | 1,633 | proving 612 | 12 18 2 1 1 | 39 42 38 42 72 | 3 | 13 |
| 32 | 1,612 | verifying 298 | 0 23 6 24 2 | 34 43 42 41 71 | 0 | 9 |
| 18 | 1,608 | acknowledging 49 | 1 0 8 12 1 | 49 39 49 42 79 | 0 | 34 |
| 37 | 1,590 | storing 328 | 3 1 1 1 0 | 46 47 48 48 84 | 0 | 34 |
| 5 | 1,586 | storing 268 | 22 1 3 1 0 | 41 41 38 45 84 | 1 | 34 |
| 50 | 1,549 | verifying 195 | 4 2 1 28 1 | 38 36 48 43 79 | 0 | 34 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 1,016 | 1,491 | 3,391 |
| 5 | 1,016 | 1,491 | 2,867 |
| 10 | 1,004 | 1,417 | 2,458 |
| 15 | 1,020 | 1,417 | 2,736 |

The most elections on one shard: 4

## 299,911 a second for 66 s, from 1799625493

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 43 | 47 | 72 | 145 | 185 | 298 |
| sealing | 312 | 312 | 328 | 738 | 738 | 738 |
| proving | 312 | 342 | 372 | 888 | 1,088 | 1,462 |
| verifying | 43 | 49 | 62 | 342 | 662 | 1,662 |
| storing | 1 | 1 | 1 | 448 | 912 | 1,162 |
| anchoring | 185 | 185 | 252 | 912 | 1,162 | 2,850 |
| sending | 1 | 1 | 1 | 1 | 22 | 185 |
| crediting | 45 | 47 | 72 | 155 | 195 | 282 |
| caller's credit | 1,262 | 1,335 | 1,568 | 2,968 | 3,226 | 4,280 |
| balance read | 184 | 205 | 352 | 1,242 | 1,420 | 2,210 |
| status check | 189 | 207 | 344 | 1,321 | 1,458 | 2,222 |
| statement page | 477 | 539 | 710 | 2,318 | 2,650 | 3,516 |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 1,175 | 1,225 | 1,575 | 4,250 | 4,550 | 4,850 |
| call createTransfer 504 | never | never | never | never | never | never |
| call getAccount 200 | 138 | 168 | 312 | 925 | 925 | 1,275 |
| call getAccount 429 | 182 | 228 | 388 | 488 | 925 | 975 |
| call getAccount 503 | never | never | never | never | never | never |
| call getKey 200 | 138 | 152 | 312 | 975 | 975 | 1,575 |
| call getKey 404 | 412 | 462 | 825 | 975 | 1,225 | 1,875 |
| call getKey 429 | 182 | 228 | 388 | 488 | 925 | 975 |
| call getKey 503 | never | never | never | never | never | never |
| call getStatement 200 | 388 | 438 | 825 | 1,875 | 2,450 | 4,850 |
| call getStatement 429 | 182 | 262 | 362 | 488 | 875 | 975 |
| call getStatement 503 | never | never | never | never | never | never |
| call metrics 200 | 2 | 2 | 2 | 5 | 5 | 5 |
| stage batch answer | 97 | 114 | 186 | 612 | 738 | 938 |
| stage batch held | 8 | 13 | 14 | 44 | 46 | 46 |
| stage batch member | 34 | 40 | 46 | 102 | 140 | 146 |
| stage batch tick | 1 | 1 | 1 | 138 | 410 | 762 |
| stage batch wire | 36 | 48 | 102 | 470 | 512 | 862 |
| stage credit answer | 65 | 83 | 95 | 410 | 430 | 638 |
| stage credit held | 14 | 18 | 20 | 40 | 40 | 40 |
| stage credit member | 1 | 1 | 1 | 10 | 24 | 33 |
| stage credit wire | 33 | 44 | 69 | 330 | 390 | 688 |
| stage finality answer | 838 | 888 | 938 | 1,975 | 2,750 | 3,350 |
| stage finality held | 15 | 15 | 16 | 42 | 44 | 44 |
| stage finality member | 116 | 205 | 205 | 295 | 295 | 295 |
| stage finality wire | 38 | 52 | 102 | 470 | 538 | 938 |
| stage lookup answer | 85 | 97 | 215 | 490 | 512 | 988 |
| stage lookup held | 16 | 18 | 18 | 46 | 46 | 46 |
| stage lookup member | 1 | 1 | 1 | 13 | 14 | 16 |
| stage lookup tick | 23 | 25 | 25 | 73 | 79 | 81 |
| stage lookup wire | 38 | 46 | 134 | 662 | 838 | 1,312 |
| stage ranges held | 1 | 1 | 1 | 4 | 5 | 6 |
| stage ranges member | 29 | 35 | 48 | 235 | 245 | 285 |
| stage ranges wire | 32 | 42 | 104 | 490 | 662 | 1,062 |
| stage read answer | 110 | 120 | 310 | 862 | 3,950 | 4,250 |
| stage read held | 1 | 1 | 1 | 3 | 3 | 3 |
| stage read member | 33 | 40 | 61 | 285 | 295 | 430 |
| stage read tick | 18 | 19 | 19 | 61 | 79 | 79 |
| stage read wire | 35 | 44 | 138 | 638 | 788 | 1,262 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (32) | 0% | 8% | 4% | 19% | 0% | 10% | 58% | 21% | 57% | 80 | 8.4 |
| main (5) | 0% | 9% | 5% | 20% | 1% | 15% | 50% | 26% | 36% | 9 | 0.5 |
| shard (160) | 18% | 6% | 7% | 11% | 1% | 8% | 50% | 15% | 61% | 1083 | 18.5 |
| store (10) | 0% | 14% | 7% | 17% | 0% | 14% | 48% | 27% | 35% | 35 | 3.1 |
| teller (32) | 0% | 22% | 5% | 19% | 0% | 9% | 45% | 21% | 53% | 237 | 14.1 |
| verifier (13) | 0% | 12% | 2% | 13% | 0% | 11% | 61% | 41% | 42% | 25 | 0.8 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 644.5 | 1.58 |
| shard: core | 167.0 | 0.28 |
| shard: tellers | 68.5 | 0.12 |
| shard: checkpoint | 39.8 | 0.06 |
| shard: seal | 33.1 | 0.06 |
| main: core | 3.9 | 0.26 |
| main: peers | 1.2 | 0.12 |
| main: objects | 1.1 | 0.08 |
| main: spool | 0.9 | 0.08 |
| main: log | 0.3 | 0.02 |
| main: offload | 0.3 | 0.02 |
| main: checker(0) | 0.2 | 0.03 |
| main: checker(1) | 0.2 | 0.03 |
| main: checker(2) | 0.2 | 0.02 |
| teller: door | 168.2 | 2.21 |
| teller: loop | 33.7 | 0.45 |
| teller: links | 31.8 | 0.39 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 22 | 4,280 | anchoring 2,850 | 3 4 1 50 21 | 64 61 34 29 45 | 3 | 9 |
| 23 | 4,129 | verifying 1,662 | 32 1 32 15 15 | 48 63 29 30 36 | 4 | 40 |
| 57 | 3,506 | verifying 662 | 1 1 19 7 5 | 67 71 36 29 49 | 2 | 44 |
| 25 | 3,457 | anchoring 962 | 11 29 8 1 5 | 59 51 39 35 49 | 3 | 44 |
| 15 | 3,295 | storing 912 | 29 1 4 56 1 | 51 62 34 24 50 | 3 | 9 |
| 55 | 3,295 | acknowledging 175 | 3 2 13 6 15 | 67 63 34 30 36 | 1 | 40 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 934 | 1,278 | 1,810 |
| 5 | 1,655 | 3,473 | 5,833 |
| 10 | 1,491 | 2,163 | 3,359 |
| 15 | 1,442 | 2,195 | 3,097 |
| 20 | 1,442 | 2,228 | 3,473 |
| 25 | 1,393 | 2,474 | 3,949 |
| 30 | 1,032 | 1,532 | 2,654 |
| 35 | 1,012 | 1,507 | 2,212 |
| 40 | 1,630 | 3,932 | 7,569 |
| 45 | 1,565 | 3,391 | 7,045 |
| 50 | 1,335 | 2,834 | 6,685 |
| 55 | 1,360 | 2,769 | 5,210 |
| 60 | 1,020 | 1,622 | 2,769 |
| 65 | 979 | 1,475 | 2,376 |

The most elections on one shard: 4

## 1,000,163 a second for 20 s, from 1799625599

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 33 | 37 | 49 | 68 | 98 | 185 |
| sealing | 298 | 312 | 328 | 712 | 738 | 738 |
| proving | 298 | 312 | 342 | 888 | 1,112 | 2,450 |
| verifying | 98 | 115 | 185 | 1,112 | 1,862 | 2,550 |
| storing | 1 | 1 | 1 | 88 | 612 | 862 |
| anchoring | 135 | 145 | 175 | 418 | 1,112 | 1,888 |
| sending | 1 | 1 | 1 | 1 | 11 | 26 |
| crediting | 33 | 35 | 47 | 72 | 98 | 175 |
| caller's credit | 1,671 | 1,864 | 3,762 | 5,489 | 7,156 | 8,356 |
| balance read | 223 | 321 | 1,169 | never | never | never |
| status check | 258 | 355 | 1,246 | never | never | never |
| statement page | 543 | 666 | 1,466 | never | never | never |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 1,275 | 1,375 | 1,525 | 4,550 | 4,550 | 4,850 |
| call getAccount 200 | 152 | 212 | 338 | 488 | 925 | 1,275 |
| call getAccount 429 | 242 | 312 | 362 | 975 | 975 | 975 |
| call getKey 200 | 168 | 212 | 338 | 488 | 925 | 1,325 |
| call getKey 404 | 212 | 338 | 462 | 488 | 975 | 1,325 |
| call getKey 429 | 242 | 312 | 362 | 975 | 975 | 975 |
| call getStatement 200 | 412 | 488 | 725 | 975 | 1,375 | 1,975 |
| call getStatement 429 | 242 | 312 | 362 | 975 | 975 | 975 |
| call metrics 200 | 2 | 2 | 2 | 5 | 5 | 5 |
| stage batch answer | 91 | 114 | 170 | 186 | 295 | 562 |
| stage batch held | 9 | 14 | 14 | 40 | 44 | 44 |
| stage batch member | 33 | 33 | 33 | 77 | 79 | 81 |
| stage batch tick | 1 | 1 | 1 | 34 | 52 | 85 |
| stage batch wire | 44 | 65 | 116 | 102 | 255 | 450 |
| stage credit answer | 50 | 50 | 52 | 128 | 178 | 265 |
| stage credit held | 1 | 1 | 3 | 36 | 37 | 38 |
| stage credit member | 1 | 1 | 1 | 13 | 17 | 19 |
| stage credit wire | 38 | 50 | 97 | 87 | 205 | 390 |
| stage finality answer | 962 | 962 | 988 | 3,050 | 3,050 | 3,650 |
| stage finality held | 11 | 13 | 13 | 40 | 40 | 40 |
| stage finality member | 205 | 205 | 215 | 295 | 295 | 295 |
| stage finality wire | 44 | 63 | 114 | 97 | 265 | 430 |
| stage lookup answer | 63 | 89 | 150 | 132 | 295 | 490 |
| stage lookup held | 17 | 20 | 20 | 39 | 39 | 39 |
| stage lookup member | 1 | 1 | 1 | 11 | 12 | 12 |
| stage lookup tick | 22 | 23 | 24 | 60 | 65 | 67 |
| stage lookup wire | 40 | 63 | 120 | 99 | 275 | 470 |
| stage ranges held | 1 | 1 | 1 | 5 | 5 | 5 |
| stage ranges member | 26 | 26 | 26 | 69 | 71 | 75 |
| stage ranges wire | 33 | 54 | 114 | 79 | 235 | 430 |
| stage read answer | 73 | 95 | 182 | 255 | 430 | 712 |
| stage read held | 1 | 1 | 1 | 3 | 3 | 4 |
| stage read member | 27 | 27 | 27 | 73 | 77 | 79 |
| stage read tick | 14 | 16 | 16 | 50 | 52 | 56 |
| stage read wire | 34 | 56 | 120 | 87 | 255 | 450 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (32) | 0% | 22% | 9% | 20% | 0% | 13% | 37% | 9% | 52% | 58 | 3.2 |
| main (5) | 0% | 12% | 7% | 26% | 2% | 16% | 37% | 21% | 41% | 4 | 0.2 |
| shard (160) | 18% | 10% | 8% | 13% | 1% | 7% | 44% | 20% | 53% | 386 | 8.1 |
| store (10) | 0% | 14% | 9% | 23% | 0% | 11% | 43% | 19% | 29% | 12 | 1.4 |
| teller (32) | 0% | 45% | 8% | 22% | 0% | 8% | 18% | 11% | 32% | 134 | 5.5 |
| verifier (13) | 0% | 23% | 4% | 23% | 0% | 12% | 38% | 24% | 51% | 14 | 0.4 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 194.6 | 1.43 |
| shard: core | 61.9 | 0.37 |
| shard: tellers | 23.8 | 0.14 |
| shard: checkpoint | 21.3 | 0.11 |
| shard: seal | 11.3 | 0.08 |
| shard: archive | 10.3 | 0.06 |
| shard: keys | 10.3 | 0.06 |
| shard: check | 8.2 | 0.05 |
| main: core | 1.5 | 0.32 |
| main: peers | 0.6 | 0.22 |
| main: spool | 0.5 | 0.14 |
| main: objects | 0.3 | 0.07 |
| main: checker(0) | 0.1 | 0.06 |
| main: log | 0.1 | 0.03 |
| main: checker(1) | 0.1 | 0.05 |
| main: checker(2) | 0.1 | 0.05 |
| main: checker(3) | 0.1 | 0.05 |
| main: verify(0) | 0.1 | 0.04 |
| teller: door | 102.0 | 3.47 |
| teller: loop | 19.1 | 0.72 |
| teller: links | 12.2 | 0.44 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 33 | 8,356 | sealing 738 | 2 2 1 0 1 | 39 44 40 47 75 | 1 | 5,833 |
| 1 | 8,233 | storing 145 | 0 7 5 30 1 | 39 35 42 43 75 | 0 | 5,833 |
| 50 | 7,381 | storing 612 | 2 3 0 1 2 | 44 36 47 45 71 | 0 | 5,980 |
| 15 | 7,352 | anchoring 638 | 18 11 2 49 8 | 43 27 37 25 56 | 1 | 5,849 |
| 18 | 7,320 | proving 1,112 | 7 0 30 3 2 | 35 42 43 37 71 | 0 | 5,980 |
| 44 | 7,283 | anchoring 1,862 | 43 13 1 6 1 | 32 39 36 33 68 | 1 | 4,801 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 1,565 | 3,359 | 14,418 |
| 5 | 1,614 | 4,293 | 14,418 |
| 10 | 1,450 | 7,340 | 12,321 |
| 15 | 3,277 | 6,849 | 9,044 |

The most elections on one shard: 1

## 299,956 a second for 40 s, from 1799625637

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 35 | 35 | 39 | 62 | 88 | 298 |
| sealing | 298 | 312 | 328 | 738 | 738 | 912 |
| proving | 298 | 312 | 328 | 988 | 1,188 | 1,238 |
| verifying | 47 | 52 | 58 | 988 | 1,612 | 2,450 |
| storing | 1 | 1 | 1 | 268 | 418 | 962 |
| anchoring | 98 | 125 | 145 | 462 | 738 | 1,488 |
| sending | 1 | 1 | 1 | 1 | 11 | 43 |
| crediting | 33 | 35 | 39 | 72 | 88 | 135 |
| caller's credit | 2,456 | 2,781 | 3,248 | 9,732 | 11,149 | 13,304 |
| balance read | 2,284 | 2,646 | 3,473 | never | never | never |
| status check | 2,343 | 2,732 | 3,541 | never | never | never |
| statement page | 2,464 | 2,869 | 4,041 | never | never | never |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 1,175 | 1,225 | 1,325 | 4,550 | 4,850 | 4,850 |
| call createTransfer 429 | 168 | 168 | 168 | 242 | 242 | 242 |
| call getAccount 200 | 138 | 198 | 228 | 488 | 875 | 925 |
| call getAccount 429 | 198 | 228 | 242 | 725 | 925 | 1,375 |
| call getKey 200 | 122 | 182 | 228 | 462 | 875 | 975 |
| call getKey 404 | 262 | 362 | 525 | 875 | 975 | 1,325 |
| call getKey 429 | 198 | 212 | 242 | 675 | 925 | 1,375 |
| call getStatement 200 | 338 | 438 | 525 | 1,075 | 1,375 | 1,475 |
| call getStatement 429 | 198 | 212 | 262 | 725 | 925 | 1,375 |
| call metrics 200 | 2 | 2 | 2 | 5 | 5 | 5 |
| stage batch answer | 83 | 108 | 120 | 158 | 390 | 512 |
| stage batch held | 5 | 12 | 15 | 40 | 42 | 42 |
| stage batch member | 32 | 32 | 32 | 58 | 58 | 58 |
| stage batch tick | 1 | 1 | 1 | 23 | 31 | 34 |
| stage batch wire | 40 | 52 | 75 | 99 | 265 | 295 |
| stage credit answer | 48 | 54 | 54 | 122 | 170 | 198 |
| stage credit held | 1 | 1 | 1 | 31 | 35 | 35 |
| stage credit member | 1 | 1 | 1 | 13 | 20 | 21 |
| stage credit wire | 35 | 42 | 60 | 87 | 225 | 265 |
| stage finality answer | 888 | 912 | 938 | 4,250 | 4,250 | 4,250 |
| stage finality held | 9 | 12 | 13 | 39 | 40 | 40 |
| stage finality member | 205 | 205 | 215 | 295 | 295 | 295 |
| stage finality wire | 40 | 60 | 81 | 99 | 275 | 295 |
| stage lookup answer | 56 | 79 | 93 | 126 | 295 | 450 |
| stage lookup held | 1 | 2 | 8 | 37 | 38 | 38 |
| stage lookup member | 1 | 1 | 1 | 10 | 10 | 11 |
| stage lookup tick | 21 | 22 | 22 | 58 | 58 | 60 |
| stage lookup wire | 33 | 58 | 71 | 99 | 265 | 350 |
| stage ranges held | 1 | 1 | 1 | 4 | 5 | 5 |
| stage ranges member | 26 | 26 | 26 | 54 | 56 | 61 |
| stage ranges wire | 29 | 50 | 75 | 95 | 255 | 330 |
| stage read answer | 73 | 99 | 140 | 255 | 430 | 490 |
| stage read held | 1 | 1 | 1 | 3 | 3 | 3 |
| stage read member | 26 | 26 | 26 | 58 | 67 | 71 |
| stage read tick | 13 | 15 | 16 | 48 | 50 | 50 |
| stage read wire | 31 | 52 | 79 | 99 | 265 | 370 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (32) | 0% | 27% | 11% | 23% | 0% | 9% | 29% | 11% | 38% | 246 | 12.3 |
| main (5) | 0% | 12% | 7% | 27% | 3% | 12% | 39% | 28% | 27% | 13 | 0.7 |
| shard (160) | 18% | 9% | 7% | 13% | 1% | 7% | 45% | 25% | 52% | 1226 | 24.3 |
| store (10) | 0% | 15% | 9% | 23% | 0% | 8% | 46% | 27% | 18% | 39 | 4.6 |
| teller (32) | 0% | 40% | 8% | 22% | 0% | 6% | 23% | 16% | 26% | 413 | 17.8 |
| verifier (13) | 0% | 20% | 3% | 21% | 0% | 8% | 48% | 34% | 51% | 41 | 1.2 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 645.6 | 1.60 |
| shard: core | 192.0 | 0.34 |
| shard: tellers | 74.7 | 0.14 |
| shard: checkpoint | 65.3 | 0.09 |
| shard: seal | 45.2 | 0.10 |
| shard: keys | 37.5 | 0.06 |
| shard: archive | 33.0 | 0.05 |
| main: core | 5.0 | 0.33 |
| main: spool | 1.8 | 0.17 |
| main: peers | 1.7 | 0.22 |
| main: objects | 1.2 | 0.08 |
| main: log | 0.5 | 0.03 |
| main: checker(0) | 0.5 | 0.05 |
| main: checker(1) | 0.5 | 0.06 |
| main: checker(2) | 0.4 | 0.05 |
| main: checker(3) | 0.4 | 0.04 |
| main: verify(0) | 0.3 | 0.03 |
| main: offload | 0.3 | 0.02 |
| teller: door | 319.3 | 3.22 |
| teller: loop | 51.9 | 0.56 |
| teller: links | 36.8 | 0.41 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 49 | 13,304 | anchoring 612 | 14 1 2 2 0 | 42 40 38 44 81 | 0 | 5,124 |
| 17 | 13,287 | sealing 738 | 1 3 7 0 0 | 47 40 43 44 81 | 1 | 5,124 |
| 25 | 13,083 | proving 1,212 | 12 28 1 1 0 | 38 41 40 36 69 | 0 | 78 |
| 57 | 12,919 | anchoring 492 | 1 1 27 2 0 | 37 41 43 43 69 | 0 | 78 |
| 4 | 11,862 | verifying 1,612 | 25 16 8 33 13 | 40 40 31 37 54 | 2 | 36 |
| 36 | 11,739 | proving 1,112 | 14 18 6 8 13 | 40 43 36 40 54 | 1 | 36 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 901 | 1,425 | 2,146 |
| 5 | 2,490 | 11,338 | 30,278 |
| 10 | 2,556 | 12,124 | 33,554 |
| 15 | 3,899 | 10,748 | 28,180 |
| 20 | 2,507 | 7,799 | 25,559 |
| 25 | 2,490 | 10,813 | 20,054 |
| 30 | 3,408 | 10,289 | 15,729 |
| 35 | 2,523 | 7,274 | 12,124 |

The most elections on one shard: 2

## 1,999,845 a second for 12 s, from 1799625642

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 35 | 35 | 39 | 62 | 88 | 298 |
| sealing | 298 | 312 | 328 | 738 | 738 | 912 |
| proving | 298 | 312 | 328 | 988 | 1,188 | 1,238 |
| verifying | 47 | 52 | 58 | 988 | 1,612 | 2,450 |
| storing | 1 | 1 | 1 | 268 | 418 | 962 |
| anchoring | 98 | 125 | 145 | 462 | 738 | 1,488 |
| sending | 1 | 1 | 1 | 1 | 11 | 43 |
| crediting | 33 | 35 | 39 | 72 | 88 | 135 |
| caller's credit | 20,005 | 24,887 | 32,096 | 31,474 | 33,309 | 37,650 |
| balance read | never | never | never | never | never | never |
| status check | never | never | never | never | never | never |
| statement page | never | never | never | never | never | never |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 1,175 | 1,225 | 1,325 | 4,550 | 4,850 | 4,850 |
| call createTransfer 429 | 168 | 168 | 168 | 242 | 242 | 242 |
| call getAccount 200 | 138 | 198 | 228 | 488 | 875 | 925 |
| call getAccount 429 | 198 | 228 | 242 | 725 | 925 | 1,375 |
| call getKey 200 | 122 | 182 | 228 | 462 | 875 | 975 |
| call getKey 404 | 262 | 362 | 525 | 875 | 975 | 1,325 |
| call getKey 429 | 198 | 212 | 242 | 675 | 925 | 1,375 |
| call getStatement 200 | 338 | 438 | 525 | 1,075 | 1,375 | 1,475 |
| call getStatement 429 | 198 | 212 | 262 | 725 | 925 | 1,375 |
| call metrics 200 | 2 | 2 | 2 | 5 | 5 | 5 |
| stage batch answer | 83 | 108 | 120 | 158 | 390 | 512 |
| stage batch held | 5 | 12 | 15 | 40 | 42 | 42 |
| stage batch member | 32 | 32 | 32 | 58 | 58 | 58 |
| stage batch tick | 1 | 1 | 1 | 23 | 31 | 34 |
| stage batch wire | 40 | 52 | 75 | 99 | 265 | 295 |
| stage credit answer | 48 | 54 | 54 | 122 | 170 | 198 |
| stage credit held | 1 | 1 | 1 | 31 | 35 | 35 |
| stage credit member | 1 | 1 | 1 | 13 | 20 | 21 |
| stage credit wire | 35 | 42 | 60 | 87 | 225 | 265 |
| stage finality answer | 888 | 912 | 938 | 4,250 | 4,250 | 4,250 |
| stage finality held | 9 | 12 | 13 | 39 | 40 | 40 |
| stage finality member | 205 | 205 | 215 | 295 | 295 | 295 |
| stage finality wire | 40 | 60 | 81 | 99 | 275 | 295 |
| stage lookup answer | 56 | 79 | 93 | 126 | 295 | 450 |
| stage lookup held | 1 | 2 | 8 | 37 | 38 | 38 |
| stage lookup member | 1 | 1 | 1 | 10 | 10 | 11 |
| stage lookup tick | 21 | 22 | 22 | 58 | 58 | 60 |
| stage lookup wire | 33 | 58 | 71 | 99 | 265 | 350 |
| stage ranges held | 1 | 1 | 1 | 4 | 5 | 5 |
| stage ranges member | 26 | 26 | 26 | 54 | 56 | 61 |
| stage ranges wire | 29 | 50 | 75 | 95 | 255 | 330 |
| stage read answer | 73 | 99 | 140 | 255 | 430 | 490 |
| stage read held | 1 | 1 | 1 | 3 | 3 | 3 |
| stage read member | 26 | 26 | 26 | 58 | 67 | 71 |
| stage read tick | 13 | 15 | 16 | 48 | 50 | 50 |
| stage read wire | 31 | 52 | 79 | 99 | 265 | 370 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (32) | 0% | 44% | 19% | 20% | 0% | 11% | 5% | 1% | 34% | 59 | 2.0 |
| main (5) | 0% | 14% | 11% | 31% | 2% | 11% | 31% | 22% | 22% | 2 | 0.1 |
| shard (160) | 18% | 11% | 9% | 13% | 1% | 7% | 42% | 14% | 58% | 204 | 4.3 |
| store (10) | 0% | 14% | 9% | 25% | 0% | 8% | 44% | 29% | 22% | 6 | 0.8 |
| teller (32) | 0% | 47% | 9% | 23% | 0% | 4% | 17% | 13% | 13% | 72 | 2.9 |
| verifier (13) | 0% | 29% | 5% | 27% | 0% | 10% | 30% | 22% | 54% | 9 | 0.3 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 98.3 | 1.58 |
| shard: core | 30.1 | 0.37 |
| shard: checkpoint | 19.7 | 0.21 |
| shard: tellers | 10.5 | 0.14 |
| shard: seal | 7.3 | 0.12 |
| shard: archive | 7.3 | 0.08 |
| shard: checker(0) | 4.8 | 0.06 |
| shard: keys | 4.4 | 0.05 |
| shard: check | 4.3 | 0.05 |
| main: core | 0.7 | 0.32 |
| main: spool | 0.5 | 0.38 |
| main: peers | 0.5 | 0.26 |
| main: objects | 0.2 | 0.07 |
| main: checker(0) | 0.1 | 0.05 |
| main: checker(1) | 0.1 | 0.04 |
| main: checker(3) | 0.1 | 0.04 |
| main: checker(2) | 0.1 | 0.04 |
| main: verify(0) | 0.1 | 0.04 |
| main: log | 0.1 | 0.02 |
| teller: door | 58.0 | 3.82 |
| teller: loop | 7.7 | 0.63 |
| teller: links | 5.5 | 0.44 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 23 | 37,650 | anchoring 1,488 | 17 7 15 5 32 | 37 34 36 31 39 | 1 | 34,832 |
| 55 | 37,421 | storing 342 | 1 4 7 21 32 | 33 40 32 23 39 | 0 | 34,832 |
| 4 | 37,388 | verifying 1,612 | 12 8 12 33 2 | 60 28 31 35 53 | 2 | 34,013 |
| 36 | 37,356 | proving 1,112 | 3 21 1 3 2 | 39 46 37 47 53 | 1 | 34,013 |
| 17 | 34,111 | sealing 738 | 1 3 4 1 0 | 44 36 34 36 75 | 1 | 31,949 |
| 21 | 33,587 | storing 342 | 8 1 33 1 4 | 28 35 35 38 57 | 1 | 31,523 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 3,097 | 15,598 | 35,389 |
| 5 | 21,889 | 35,389 | 39,322 |
| 10 | 30,802 | 36,962 | 39,322 |

The most elections on one shard: 2
