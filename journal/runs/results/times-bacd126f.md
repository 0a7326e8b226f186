# Times at full size, at bacd126f

The output of `python3 -m scripts.full_size times`, for [decision 700](../../decisions/700-the-full-size-under-faults.md), without the rows of failed calls. The third run had hot accounts, the fourth signed payments, and the fifth the faults.

## 299,773 a second for 30 s, from 1799581175

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 31 | 39 | 43 | 52 | 98 | 115 |
| sealing | 282 | 298 | 342 | 712 | 738 | 738 |
| proving | 282 | 298 | 328 | 912 | 1,088 | 1,338 |
| verifying | 20 | 24 | 26 | 82 | 92 | 252 |
| storing | 1 | 1 | 1 | 312 | 328 | 402 |
| anchoring | 78 | 88 | 135 | 195 | 195 | 402 |
| sending | 1 | 1 | 1 | 1 | 4 | 14 |
| crediting | 33 | 39 | 45 | 68 | 98 | 135 |
| caller's credit | 925 | 1,012 | 4,346 | 1,347 | 1,580 | 8,479 |
| balance read | 96 | 127 | 3,394 | 238 | 618 | never |
| status check | 93 | 123 | 3,396 | 222 | 615 | never |
| statement page | 239 | 317 | 3,570 | 499 | 842 | never |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 825 | 875 | 875 | 1,475 | 1,475 | 1,475 |
| call getAccount 200 | 72 | 88 | 98 | 242 | 242 | 412 |
| call getKey 200 | 72 | 88 | 98 | 242 | 242 | 388 |
| call getStatement 200 | 212 | 242 | 288 | 625 | 825 | 925 |
| stage batch answer | 73 | 81 | 102 | 144 | 182 | 235 |
| stage batch held | 8 | 23 | 24 | 40 | 46 | 46 |
| stage batch member | 33 | 33 | 33 | 79 | 79 | 83 |
| stage batch tick | 1 | 1 | 1 | 24 | 25 | 27 |
| stage batch wire | 26 | 34 | 60 | 60 | 122 | 215 |
| stage credit answer | 50 | 50 | 54 | 126 | 140 | 186 |
| stage credit held | 1 | 22 | 23 | 33 | 39 | 39 |
| stage credit member | 1 | 1 | 1 | 11 | 12 | 15 |
| stage credit wire | 26 | 33 | 54 | 56 | 108 | 158 |
| stage finality answer | 688 | 712 | 712 | 1,188 | 1,212 | 1,212 |
| stage finality held | 12 | 16 | 16 | 40 | 40 | 40 |
| stage finality member | 205 | 215 | 215 | 295 | 295 | 295 |
| stage finality wire | 27 | 37 | 60 | 61 | 114 | 174 |
| stage lookup answer | 44 | 58 | 71 | 99 | 152 | 255 |
| stage lookup held | 21 | 21 | 21 | 40 | 42 | 42 |
| stage lookup member | 1 | 1 | 1 | 13 | 14 | 15 |
| stage lookup tick | 21 | 22 | 22 | 61 | 65 | 67 |
| stage lookup wire | 17 | 35 | 50 | 71 | 140 | 370 |
| stage ranges held | 1 | 1 | 1 | 4 | 5 | 5 |
| stage ranges member | 26 | 26 | 26 | 75 | 77 | 77 |
| stage ranges wire | 11 | 28 | 40 | 44 | 97 | 194 |
| stage read answer | 48 | 67 | 79 | 186 | 275 | 330 |
| stage read held | 1 | 1 | 1 | 3 | 3 | 3 |
| stage read member | 26 | 27 | 27 | 79 | 81 | 85 |
| stage read tick | 16 | 16 | 17 | 48 | 50 | 50 |
| stage read wire | 12 | 30 | 44 | 52 | 114 | 255 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (16) | 0% | 9% | 3% | 16% | 0% | 19% | 52% | 22% | 59% | 52 | 5.3 |
| main (5) | 0% | 3% | 3% | 9% | 1% | 20% | 64% | 27% | 60% | 8 | 0.5 |
| shard (160) | 15% | 4% | 7% | 9% | 1% | 13% | 51% | 22% | 57% | 1114 | 19.0 |
| store (12) | 0% | 9% | 6% | 11% | 0% | 22% | 52% | 6% | 56% | 27 | 2.1 |
| teller (32) | 0% | 17% | 5% | 17% | 0% | 19% | 42% | 25% | 47% | 186 | 11.7 |
| verifier (24) | 0% | 5% | 1% | 8% | 0% | 6% | 79% | 66% | 19% | 21 | 0.8 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 637.9 | 1.52 |
| shard: core | 167.1 | 0.32 |
| shard: checkpoint | 89.7 | 0.14 |
| shard: tellers | 68.6 | 0.14 |
| shard: seal | 39.0 | 0.09 |
| shard: log | 22.5 | 0.04 |
| main: core | 4.5 | 0.32 |
| main: spool | 1.3 | 0.10 |
| main: objects | 0.7 | 0.06 |
| main: peers | 0.6 | 0.11 |
| main: log | 0.5 | 0.04 |
| main: offload | 0.2 | 0.01 |
| teller: door | 121.9 | 1.33 |
| teller: loop | 32.2 | 0.41 |
| teller: links | 29.9 | 0.39 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 12 | 8,479 | acknowledging 82 | 39 22 5 9 3 | 38 36 45 45 79 | 0 | 57 |
| 44 | 8,462 | acknowledging 98 | 36 5 17 40 3 | 30 44 45 31 77 | 0 | 57 |
| 60 | 8,446 | acknowledging 78 | 21 12 23 12 2 | 34 43 41 51 81 | 0 | 57 |
| 28 | 8,389 | storing 328 | 3 13 10 2 16 | 49 52 47 59 71 | 0 | 57 |
| 40 | 2,109 | proving 1,338 | 14 32 24 53 13 | 40 37 40 26 54 | 0 | 5 |
| 22 | 1,646 | anchoring 298 | 55 5 1 50 2 | 22 46 49 28 80 | 0 | 30 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 1,008 | 6,423 | 9,110 |
| 5 | 991 | 5,177 | 9,830 |
| 10 | 946 | 7,111 | 10,813 |
| 15 | 909 | 5,734 | 8,520 |
| 20 | 983 | 6,488 | 10,486 |
| 25 | 893 | 5,276 | 7,143 |

The most elections on one shard: 1

## 600,194 a second for 60 s, from 1799581232

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 33 | 35 | 47 | 62 | 98 | 282 |
| sealing | 298 | 298 | 328 | 712 | 738 | 738 |
| proving | 298 | 312 | 358 | 1,138 | 1,162 | 1,262 |
| verifying | 24 | 26 | 26 | 98 | 135 | 512 |
| storing | 1 | 1 | 1 | 92 | 155 | 185 |
| anchoring | 78 | 82 | 98 | 195 | 208 | 432 |
| sending | 1 | 1 | 1 | 1 | 1 | 24 |
| crediting | 33 | 35 | 45 | 68 | 98 | 252 |
| caller's credit | 958 | 35,848 | never | 1,458 | never | never |
| balance read | 112 | 2,181 | 3,521 | 415 | never | never |
| status check | 109 | 2,167 | 3,621 | 398 | never | never |
| statement page | 278 | 2,755 | 4,049 | 753 | never | never |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 825 | 875 | 1,075 | 1,475 | 1,475 | 1,925 |
| call createTransfers 200 | 1,125 | 1,175 | 1,325 | 1,475 | 1,775 | 1,975 |
| call getAccount 200 | 82 | 98 | 338 | 242 | 438 | 1,175 |
| call getKey 200 | 82 | 98 | 262 | 242 | 388 | 975 |
| call getStatement 200 | 228 | 288 | 775 | 775 | 975 | 3,350 |
| stage batch answer | 73 | 89 | 132 | 150 | 205 | 588 |
| stage batch held | 7 | 22 | 23 | 40 | 46 | 46 |
| stage batch member | 33 | 33 | 33 | 77 | 77 | 83 |
| stage batch tick | 1 | 1 | 1 | 24 | 26 | 29 |
| stage batch wire | 28 | 48 | 114 | 73 | 162 | 612 |
| stage credit answer | 48 | 50 | 54 | 122 | 156 | 310 |
| stage credit held | 1 | 21 | 22 | 32 | 39 | 39 |
| stage credit member | 1 | 1 | 1 | 13 | 24 | 25 |
| stage credit wire | 26 | 44 | 79 | 65 | 156 | 490 |
| stage finality answer | 688 | 712 | 762 | 1,188 | 1,212 | 1,412 |
| stage finality held | 11 | 15 | 16 | 40 | 40 | 40 |
| stage finality member | 190 | 205 | 205 | 295 | 295 | 295 |
| stage finality wire | 28 | 50 | 120 | 71 | 170 | 662 |
| stage lookup answer | 48 | 58 | 114 | 99 | 166 | 512 |
| stage lookup held | 20 | 21 | 21 | 39 | 40 | 40 |
| stage lookup member | 1 | 1 | 1 | 12 | 12 | 13 |
| stage lookup tick | 20 | 21 | 21 | 58 | 60 | 63 |
| stage lookup wire | 22 | 38 | 138 | 73 | 162 | 688 |
| stage ranges held | 1 | 1 | 1 | 5 | 6 | 6 |
| stage ranges member | 26 | 27 | 27 | 75 | 75 | 79 |
| stage ranges wire | 15 | 32 | 132 | 58 | 152 | 638 |
| stage read answer | 56 | 83 | 255 | 194 | 295 | 838 |
| stage read held | 1 | 1 | 1 | 3 | 4 | 4 |
| stage read member | 27 | 27 | 27 | 77 | 79 | 93 |
| stage read tick | 15 | 16 | 16 | 48 | 50 | 50 |
| stage read wire | 17 | 35 | 152 | 67 | 162 | 712 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (16) | 0% | 17% | 5% | 14% | 0% | 25% | 37% | 13% | 59% | 48 | 3.6 |
| main (5) | 0% | 4% | 3% | 10% | 1% | 22% | 60% | 29% | 56% | 4 | 0.3 |
| shard (160) | 15% | 6% | 6% | 9% | 1% | 14% | 49% | 23% | 62% | 562 | 10.7 |
| store (12) | 0% | 12% | 7% | 17% | 0% | 15% | 48% | 11% | 31% | 17 | 2.0 |
| teller (32) | 0% | 26% | 5% | 15% | 0% | 19% | 34% | 18% | 61% | 131 | 6.8 |
| verifier (24) | 0% | 7% | 1% | 10% | 0% | 9% | 72% | 57% | 35% | 14 | 0.5 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 317.5 | 1.56 |
| shard: core | 88.8 | 0.33 |
| shard: tellers | 35.9 | 0.14 |
| shard: seal | 24.6 | 0.09 |
| shard: checkpoint | 19.8 | 0.05 |
| shard: keys | 14.7 | 0.05 |
| shard: log | 11.3 | 0.04 |
| main: core | 2.3 | 0.32 |
| main: spool | 0.6 | 0.09 |
| main: objects | 0.5 | 0.08 |
| main: peers | 0.3 | 0.07 |
| main: log | 0.3 | 0.04 |
| main: offload | 0.1 | 0.02 |
| teller: door | 94.1 | 2.46 |
| teller: loop | 20.8 | 0.49 |
| teller: links | 15.2 | 0.33 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 6 | never | acknowledging 88 | 6 1 8 1 18 | 48 56 55 58 68 | 0 | 41,976 |
| 12 | never | crediting 88 | 9 17 16 21 4 | 45 40 46 43 78 | 0 | 71,696 |
| 22 | never | acknowledging 98 | 33 7 11 43 3 | 35 44 44 34 81 | 0 | 41,976 |
| 28 | never | storing 135 | 14 5 16 10 26 | 43 48 53 51 61 | 0 | 71,696 |
| 38 | never | sealing 712 | 1 16 20 14 24 | 53 40 41 45 58 | 0 | 41,976 |
| 44 | never | acknowledging 88 | 21 17 7 34 10 | 39 39 46 41 75 | 0 | 71,696 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 1,028 | 3,965 | 41,419 |
| 5 | 999 | 11,076 | 55,050 |
| 10 | 1,008 | 67,109 | never |
| 15 | 999 | never | never |
| 20 | 999 | never | never |
| 25 | 999 | never | never |
| 30 | 1,008 | never | never |
| 35 | 1,044 | never | never |
| 40 | 1,081 | never | never |
| 45 | 1,057 | never | never |
| 50 | 1,065 | never | never |
| 55 | 1,024 | never | never |

The most elections on one shard: 1

## 284,377 a second for 20 s, from 1799581320

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 33 | 39 | 49 | 58 | 98 | 195 |
| sealing | 282 | 298 | 328 | 712 | 712 | 738 |
| proving | 342 | 388 | 418 | 1,188 | 1,212 | 1,212 |
| verifying | 14 | 16 | 19 | 88 | 115 | 538 |
| storing | 1 | 1 | 1 | 58 | 115 | 282 |
| anchoring | 78 | 88 | 125 | 222 | 282 | 432 |
| sending | 0 | 1 | 1 | 1 | 1 | 35 |
| crediting | 30 | 35 | 43 | 88 | 98 | 252 |
| caller's credit | 940 | 1,006 | 1,161 | 1,333 | 1,632 | 1,853 |
| balance read | 111 | 136 | 239 | 306 | 484 | 827 |
| status check | 110 | 132 | 238 | 303 | 404 | 818 |
| statement page | 277 | 355 | 466 | 621 | 748 | 1,109 |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 775 | 875 | 925 | 1,475 | 1,525 | 1,875 |
| call createTransfers 200 | 1,175 | 1,325 | 1,625 | 1,875 | 3,650 | 4,850 |
| call getAccount 200 | 78 | 108 | 198 | 242 | 462 | 925 |
| call getKey 200 | 78 | 138 | 198 | 242 | 462 | 925 |
| call getStatement 200 | 228 | 312 | 675 | 725 | 975 | 1,675 |
| stage batch answer | 73 | 87 | 138 | 178 | 330 | 688 |
| stage batch held | 6 | 20 | 21 | 40 | 46 | 46 |
| stage batch member | 34 | 34 | 34 | 87 | 87 | 89 |
| stage batch tick | 1 | 1 | 1 | 23 | 26 | 27 |
| stage batch wire | 28 | 56 | 128 | 77 | 295 | 638 |
| stage credit answer | 44 | 50 | 50 | 126 | 245 | 430 |
| stage credit held | 1 | 19 | 20 | 31 | 39 | 39 |
| stage credit member | 1 | 1 | 1 | 24 | 31 | 40 |
| stage credit wire | 26 | 40 | 44 | 60 | 235 | 470 |
| stage finality answer | 738 | 788 | 812 | 1,288 | 1,412 | 1,488 |
| stage finality held | 10 | 14 | 14 | 40 | 40 | 42 |
| stage finality member | 205 | 215 | 215 | 295 | 295 | 295 |
| stage finality wire | 28 | 56 | 122 | 71 | 295 | 588 |
| stage lookup answer | 40 | 65 | 99 | 99 | 295 | 538 |
| stage lookup held | 14 | 19 | 20 | 40 | 42 | 42 |
| stage lookup member | 1 | 1 | 1 | 12 | 13 | 14 |
| stage lookup tick | 17 | 19 | 20 | 58 | 60 | 63 |
| stage lookup wire | 20 | 67 | 122 | 67 | 285 | 612 |
| stage ranges held | 1 | 1 | 1 | 5 | 6 | 6 |
| stage ranges member | 27 | 27 | 27 | 79 | 83 | 95 |
| stage ranges wire | 13 | 50 | 108 | 50 | 265 | 562 |
| stage read answer | 50 | 91 | 174 | 190 | 450 | 712 |
| stage read held | 1 | 1 | 1 | 3 | 3 | 4 |
| stage read member | 27 | 28 | 28 | 91 | 95 | 110 |
| stage read tick | 14 | 16 | 16 | 48 | 48 | 50 |
| stage read wire | 14 | 58 | 138 | 56 | 285 | 712 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (16) | 0% | 8% | 5% | 15% | 0% | 27% | 45% | 24% | 55% | 54 | 5.2 |
| main (5) | 0% | 3% | 2% | 11% | 1% | 26% | 57% | 32% | 53% | 8 | 0.5 |
| shard (160) | 15% | 4% | 5% | 9% | 1% | 17% | 49% | 23% | 62% | 1089 | 19.1 |
| store (12) | 0% | 12% | 6% | 14% | 0% | 18% | 50% | 23% | 49% | 34 | 3.2 |
| teller (32) | 0% | 14% | 5% | 15% | 0% | 27% | 39% | 22% | 61% | 172 | 11.7 |
| verifier (24) | 0% | 5% | 1% | 8% | 0% | 11% | 75% | 51% | 36% | 23 | 0.8 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 681.2 | 1.57 |
| shard: core | 175.7 | 0.31 |
| shard: tellers | 74.5 | 0.15 |
| shard: seal | 30.9 | 0.05 |
| shard: log | 24.1 | 0.04 |
| shard: keys | 22.0 | 0.04 |
| main: core | 4.1 | 0.27 |
| main: objects | 1.5 | 0.10 |
| main: log | 0.7 | 0.04 |
| main: spool | 0.5 | 0.05 |
| main: offload | 0.4 | 0.03 |
| main: clients | 0.3 | 0.02 |
| main: archive | 0.2 | 0.01 |
| teller: door | 108.3 | 1.19 |
| teller: links | 31.4 | 0.33 |
| teller: loop | 30.9 | 0.33 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 48 | 1,853 | anchoring 282 | 33 30 8 26 1 | 28 38 43 38 85 | 0 | 23 |
| 0 | 1,828 | sealing 712 | 1 8 42 18 19 | 52 45 33 49 69 | 0 | 23 |
| 16 | 1,786 | storing 115 | 19 22 8 3 17 | 34 37 48 55 69 | 0 | 23 |
| 32 | 1,761 | acknowledging 98 | 4 16 37 61 13 | 44 38 44 26 64 | 0 | 23 |
| 46 | 1,691 | storing 282 | 41 4 6 40 29 | 23 39 43 38 55 | 0 | 13 |
| 61 | 1,683 | anchoring 432 | 54 24 11 1 25 | 24 34 43 54 58 | 0 | 4 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 983 | 1,540 | 3,457 |
| 5 | 987 | 2,114 | 4,227 |
| 10 | 999 | 2,294 | 4,260 |
| 15 | 995 | 1,794 | 2,867 |

The most elections on one shard: 0

## 200,137 a second for 20 s, from 1799581368

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 33 | 37 | 39 | 72 | 92 | 98 |
| sealing | 282 | 298 | 312 | 712 | 712 | 738 |
| proving | 282 | 282 | 312 | 1,138 | 1,188 | 1,212 |
| verifying | 20 | 24 | 24 | 92 | 98 | 888 |
| storing | 1 | 1 | 1 | 9 | 41 | 78 |
| anchoring | 78 | 88 | 135 | 195 | 195 | 888 |
| sending | 0 | 1 | 1 | 1 | 1 | 6 |
| crediting | 33 | 37 | 39 | 68 | 92 | 222 |
| caller's credit | 746 | 777 | 834 | 1,043 | 1,141 | 2,273 |
| balance read |  |  |  |  |  |  |
| status check |  |  |  |  |  |  |
| statement page |  |  |  |  |  |  |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (16) | 0% | 5% | 1% | 8% | 0% | 20% | 66% | 33% | 55% | 38 | 1.8 |
| main (5) | 0% | 2% | 2% | 8% | 1% | 21% | 67% | 38% | 47% | 8 | 0.5 |
| shard (160) | 15% | 2% | 4% | 7% | 1% | 12% | 60% | 29% | 47% | 1367 | 14.4 |
| store (12) | 0% | 11% | 6% | 12% | 0% | 14% | 57% | 23% | 49% | 44 | 3.1 |
| teller (32) | 0% | 0% | 0% | 2% | 0% | 4% | 94% | 84% | 13% | 4 | 0.5 |
| verifier (24) | 0% | 6% | 1% | 7% | 0% | 9% | 77% | 56% | 32% | 35 | 1.0 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 949.4 | 1.52 |
| shard: core | 148.8 | 0.26 |
| shard: checkpoint | 80.2 | 0.08 |
| shard: check | 33.6 | 0.04 |
| shard: seal | 33.5 | 0.07 |
| shard: log | 32.7 | 0.03 |
| shard: signatures | 31.8 | 0.13 |
| shard: clients | 28.2 | 0.11 |
| main: core | 4.5 | 0.23 |
| main: objects | 1.3 | 0.10 |
| main: log | 1.0 | 0.05 |
| main: offload | 0.2 | 0.03 |
| main: archive | 0.2 | 0.01 |
| main: clients | 0.2 | 0.01 |
| teller: loop | 1.5 | 0.01 |
| teller: links | 1.0 | 0.01 |
| teller: tokio-rt-worker | 0.8 | 0.01 |
| teller: door | 0.3 | 0.00 |
| teller: lookout | 0.1 | 0.00 |
| teller: kedge | 0.1 | 0.00 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 15 | 2,273 | verifying 888 | 6 19 13 21 4 | 56 39 58 56 80 | 0 | 6 |
| 38 | 1,276 | verifying 98 | 5 23 13 4 3 | 53 45 64 62 87 | 0 | 10 |
| 60 | 1,194 | storing 41 | 39 26 21 5 13 | 32 37 54 60 70 | 0 | 181 |
| 28 | 1,186 | storing 47 | 15 1 9 32 18 | 47 54 60 48 69 | 0 | 181 |
| 12 | 1,158 | storing 26 | 22 4 16 8 7 | 49 58 58 58 80 | 0 | 181 |
| 36 | 1,154 | anchoring 282 | 22 16 8 24 7 | 46 48 59 55 79 | 0 | 2 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 733 | 1,036 | 1,376 |
| 5 | 737 | 1,032 | 1,196 |
| 10 | 766 | 1,081 | 1,270 |
| 15 | 762 | 1,171 | 2,474 |

The most elections on one shard: 0

## 300,103 a second for 72 s, from 1799581416

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 41 | 45 | 58 | 155 | 195 | 328 |
| sealing | 298 | 312 | 342 | 738 | 738 | 1,138 |
| proving | 298 | 328 | 372 | 1,062 | 1,188 | 1,638 |
| verifying | 22 | 26 | 28 | 155 | 638 | 1,312 |
| storing | 1 | 1 | 1 | 638 | 888 | 5,625 |
| anchoring | 115 | 135 | 165 | 888 | 8,875 | 12,750 |
| sending | 1 | 1 | 1 | 1 | 10 | 68 |
| crediting | 43 | 45 | 62 | 165 | 222 | 358 |
| caller's credit | 1,305 | 1,457 | 1,605 | 3,246 | 4,424 | 8,880 |
| balance read | 278 | 379 | 459 | never | never | never |
| status check | 274 | 367 | 453 | never | never | never |
| statement page | 555 | 664 | 768 | never | never | never |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 975 | 1,075 | 1,125 | 3,650 | 4,250 | 4,550 |
| call getAccount 200 | 122 | 152 | 288 | 875 | 925 | 975 |
| call getKey 200 | 122 | 138 | 288 | 925 | 925 | 1,175 |
| call getStatement 200 | 362 | 412 | 725 | 1,775 | 1,925 | 2,750 |
| stage batch answer | 89 | 102 | 182 | 470 | 712 | 888 |
| stage batch held | 11 | 12 | 12 | 46 | 46 | 46 |
| stage batch member | 33 | 38 | 39 | 99 | 156 | 158 |
| stage batch tick | 1 | 1 | 1 | 108 | 410 | 538 |
| stage batch wire | 27 | 36 | 120 | 275 | 470 | 712 |
| stage credit answer | 67 | 77 | 83 | 295 | 410 | 512 |
| stage credit held | 10 | 13 | 14 | 40 | 40 | 42 |
| stage credit member | 1 | 1 | 1 | 11 | 24 | 26 |
| stage credit wire | 26 | 34 | 102 | 198 | 310 | 638 |
| stage finality answer | 712 | 812 | 812 | 1,875 | 2,450 | 3,050 |
| stage finality held | 13 | 14 | 15 | 44 | 44 | 44 |
| stage finality member | 138 | 182 | 182 | 295 | 295 | 295 |
| stage finality wire | 29 | 40 | 116 | 275 | 470 | 738 |
| stage lookup answer | 77 | 89 | 194 | 490 | 490 | 738 |
| stage lookup held | 16 | 19 | 20 | 46 | 46 | 46 |
| stage lookup member | 1 | 1 | 1 | 13 | 15 | 15 |
| stage lookup tick | 22 | 23 | 23 | 69 | 77 | 79 |
| stage lookup wire | 25 | 38 | 140 | 410 | 738 | 1,062 |
| stage ranges held | 1 | 1 | 1 | 5 | 6 | 6 |
| stage ranges member | 29 | 32 | 34 | 194 | 235 | 255 |
| stage ranges wire | 17 | 30 | 122 | 285 | 562 | 838 |
| stage read answer | 99 | 114 | 275 | 738 | 3,650 | 3,950 |
| stage read held | 1 | 1 | 1 | 3 | 3 | 3 |
| stage read member | 31 | 34 | 40 | 275 | 310 | 330 |
| stage read tick | 17 | 18 | 18 | 58 | 73 | 75 |
| stage read wire | 20 | 33 | 144 | 410 | 688 | 988 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (16) | 0% | 12% | 6% | 20% | 0% | 16% | 47% | 30% | 37% | 74 | 8.3 |
| main (5) | 0% | 3% | 2% | 10% | 1% | 22% | 61% | 40% | 41% | 8 | 0.5 |
| shard (160) | 15% | 4% | 5% | 9% | 1% | 12% | 55% | 26% | 56% | 1030 | 18.5 |
| store (12) | 0% | 12% | 7% | 14% | 0% | 17% | 50% | 19% | 43% | 32 | 2.8 |
| teller (32) | 0% | 20% | 6% | 17% | 0% | 17% | 41% | 20% | 58% | 216 | 14.4 |
| verifier (24) | 0% | 5% | 1% | 9% | 0% | 8% | 76% | 64% | 23% | 22 | 0.9 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 637.5 | 1.50 |
| shard: core | 160.5 | 0.27 |
| shard: tellers | 65.6 | 0.12 |
| shard: seal | 31.8 | 0.05 |
| shard: checkpoint | 28.1 | 0.05 |
| shard: keys | 21.6 | 0.04 |
| main: core | 3.9 | 0.25 |
| main: objects | 1.0 | 0.08 |
| main: spool | 0.8 | 0.08 |
| main: peers | 0.8 | 0.10 |
| main: log | 0.4 | 0.03 |
| main: offload | 0.2 | 0.02 |
| teller: door | 152.3 | 2.02 |
| teller: loop | 33.3 | 0.42 |
| teller: links | 27.4 | 0.33 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 12 | 8,880 | verifying 862 | 10 16 5 45 5 | 63 58 42 26 61 | 3 | 5,616 |
| 28 | 8,831 | storing 862 | 9 2 8 9 23 | 67 73 44 45 56 | 3 | 5,616 |
| 60 | 8,626 | anchoring 2,550 | 16 7 24 8 10 | 61 66 36 41 62 | 1 | 5,616 |
| 44 | 8,520 | sealing 738 | 9 7 4 38 3 | 67 67 42 30 70 | 1 | 5,616 |
| 20 | 5,534 | storing 2,550 | 28 1 40 7 35 | 50 71 28 40 45 | 5 | 6 |
| 59 | 4,444 | anchoring 8,625 | 0 16 8 24 8 | 74 61 41 36 68 | 1 | 11 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 913 | 1,417 | 2,130 |
| 5 | 897 | 1,311 | 1,778 |
| 10 | 1,114 | 4,588 | 7,045 |
| 15 | 1,647 | 3,129 | 5,374 |
| 20 | 1,540 | 2,474 | 3,752 |
| 25 | 1,507 | 2,376 | 5,079 |
| 30 | 1,303 | 2,441 | 4,784 |
| 35 | 1,073 | 2,048 | 4,653 |
| 40 | 1,090 | 2,392 | 14,549 |
| 45 | 1,745 | 4,719 | 20,447 |
| 50 | 1,589 | 4,948 | 13,763 |
| 55 | 1,589 | 5,308 | 12,648 |
| 60 | 1,442 | 7,963 | 10,879 |
| 65 | 1,098 | 3,555 | 6,521 |
| 70 | 1,044 | 2,392 | 3,703 |

The most elections on one shard: 5

## 999,801 a second for 20 s, from 1799581518

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 33 | 37 | 39 | 49 | 92 | 195 |
| sealing | 298 | 312 | 312 | 712 | 738 | 738 |
| proving | 312 | 342 | 358 | 1,212 | 1,212 | 1,238 |
| verifying | 35 | 39 | 43 | 252 | 402 | 688 |
| storing | 1 | 1 | 1 | 298 | 402 | 838 |
| anchoring | 82 | 88 | 105 | 195 | 298 | 402 |
| sending | 1 | 1 | 1 | 1 | 14 | 78 |
| crediting | 31 | 37 | 39 | 82 | 98 | 195 |
| caller's credit | 1,047 | 3,015 | 7,778 | 1,513 | 12,911 | 14,008 |
| balance read | 138 | 409 | 648 | 440 | never | never |
| status check | 135 | 417 | 676 | 417 | never | never |
| statement page | 333 | 604 | 918 | 862 | never | never |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 975 | 1,075 | 1,225 | 1,475 | 1,725 | 1,975 |
| call getAccount 200 | 98 | 152 | 242 | 412 | 488 | 975 |
| call getKey 200 | 92 | 138 | 228 | 388 | 462 | 975 |
| call getStatement 200 | 288 | 362 | 675 | 925 | 975 | 1,725 |
| stage batch answer | 79 | 91 | 150 | 146 | 225 | 688 |
| stage batch held | 12 | 14 | 14 | 44 | 44 | 44 |
| stage batch member | 33 | 33 | 33 | 67 | 69 | 71 |
| stage batch tick | 1 | 1 | 1 | 33 | 39 | 134 |
| stage batch wire | 30 | 42 | 104 | 77 | 146 | 638 |
| stage credit answer | 50 | 52 | 52 | 122 | 150 | 295 |
| stage credit held | 1 | 3 | 4 | 37 | 38 | 38 |
| stage credit member | 1 | 1 | 1 | 20 | 32 | 35 |
| stage credit wire | 27 | 38 | 67 | 73 | 132 | 450 |
| stage finality answer | 762 | 762 | 812 | 1,238 | 1,238 | 1,488 |
| stage finality held | 12 | 13 | 14 | 40 | 40 | 40 |
| stage finality member | 186 | 194 | 198 | 295 | 295 | 295 |
| stage finality wire | 30 | 46 | 104 | 75 | 146 | 638 |
| stage lookup answer | 52 | 65 | 120 | 104 | 182 | 562 |
| stage lookup held | 20 | 21 | 21 | 39 | 39 | 39 |
| stage lookup member | 1 | 1 | 1 | 11 | 12 | 13 |
| stage lookup tick | 20 | 21 | 22 | 58 | 60 | 65 |
| stage lookup wire | 26 | 40 | 114 | 77 | 150 | 662 |
| stage ranges held | 1 | 1 | 1 | 5 | 5 | 5 |
| stage ranges member | 26 | 26 | 26 | 65 | 65 | 75 |
| stage ranges wire | 20 | 35 | 95 | 61 | 132 | 612 |
| stage read answer | 58 | 79 | 194 | 194 | 295 | 712 |
| stage read held | 1 | 1 | 1 | 3 | 3 | 4 |
| stage read member | 27 | 27 | 27 | 71 | 73 | 91 |
| stage read tick | 16 | 17 | 17 | 52 | 54 | 54 |
| stage read wire | 21 | 37 | 110 | 73 | 140 | 712 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (16) | 0% | 26% | 7% | 19% | 0% | 13% | 36% | 13% | 41% | 41 | 2.9 |
| main (5) | 0% | 5% | 4% | 13% | 1% | 24% | 53% | 28% | 58% | 3 | 0.2 |
| shard (160) | 15% | 9% | 7% | 10% | 1% | 11% | 47% | 18% | 61% | 390 | 8.4 |
| store (12) | 0% | 13% | 8% | 21% | 0% | 14% | 44% | 10% | 63% | 11 | 1.4 |
| teller (32) | 0% | 38% | 6% | 17% | 0% | 14% | 25% | 17% | 59% | 112 | 5.1 |
| verifier (24) | 0% | 11% | 3% | 14% | 0% | 8% | 64% | 41% | 44% | 13 | 0.5 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 192.1 | 1.46 |
| shard: core | 61.3 | 0.38 |
| shard: tellers | 23.1 | 0.15 |
| shard: checkpoint | 17.6 | 0.08 |
| shard: keys | 12.5 | 0.07 |
| shard: index | 12.2 | 0.07 |
| shard: seal | 10.5 | 0.07 |
| shard: archive | 10.4 | 0.06 |
| shard: checker(0) | 8.3 | 0.04 |
| main: core | 1.4 | 0.30 |
| main: peers | 0.8 | 0.23 |
| main: spool | 0.6 | 0.15 |
| main: objects | 0.3 | 0.06 |
| main: log | 0.2 | 0.04 |
| teller: door | 83.6 | 3.30 |
| teller: loop | 17.5 | 0.73 |
| teller: links | 10.5 | 0.42 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 28 | 14,008 | anchoring 252 | 3 9 15 1 4 | 54 44 47 45 81 | 1 | 11,592 |
| 60 | 13,992 | acknowledging 88 | 1 6 39 5 2 | 45 38 35 45 81 | 1 | 11,592 |
| 12 | 13,894 | anchoring 252 | 6 7 3 29 7 | 43 37 48 38 67 | 1 | 11,592 |
| 44 | 13,894 | verifying 298 | 12 11 1 14 3 | 42 44 50 50 83 | 1 | 11,592 |
| 11 | 13,271 | verifying 588 | 26 6 21 3 40 | 39 43 33 48 37 | 1 | 11,616 |
| 43 | 13,091 | anchoring 298 | 5 12 14 1 0 | 41 42 52 50 87 | 1 | 11,616 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 1,081 | 1,974 | 5,046 |
| 5 | 1,106 | 3,703 | 15,991 |
| 10 | 1,073 | 12,583 | 15,925 |
| 15 | 1,065 | 13,042 | 15,598 |

The most elections on one shard: 1
