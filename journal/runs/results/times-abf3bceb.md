# Times at full size, at abf3bceb

The output of `python3 -m scripts.full_size times`, for [decision 700](../../decisions/700-the-full-size-under-faults.md), without the rows of failed calls. The third run had the faults.

## 300,001 a second for 25 s, from 1799576430

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 35 | 39 | 58 | 78 | 98 | 165 |
| sealing | 298 | 298 | 328 | 712 | 738 | 738 |
| proving | 312 | 342 | 358 | 862 | 1,112 | 1,112 |
| verifying | 72 | 98 | 115 | 328 | 688 | 938 |
| storing | 1 | 1 | 328 | 938 | 1,188 | 1,862 |
| anchoring | 88 | 125 | 145 | 195 | 268 | 418 |
| sending | 1 | 1 | 1 | 1 | 8 | 72 |
| crediting | 33 | 41 | 58 | 82 | 98 | 175 |
| caller's credit | 1,156 | 1,245 | 1,335 | 2,058 | 2,290 | 2,904 |
| balance read | 115 | 138 | 169 | 295 | 369 | 441 |
| status check | 116 | 135 | 166 | 266 | 323 | 423 |
| statement page | 316 | 393 | 467 | 600 | 755 | 932 |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 1,175 | 1,175 | 1,225 | 3,350 | 3,350 | 3,950 |
| call getAccount 200 | 88 | 122 | 152 | 242 | 438 | 462 |
| call getKey 200 | 88 | 122 | 168 | 242 | 338 | 438 |
| call getStatement 200 | 288 | 338 | 362 | 925 | 925 | 975 |
| stage batch answer | 69 | 77 | 104 | 152 | 194 | 285 |
| stage batch held | 1 | 1 | 1 | 30 | 33 | 33 |
| stage batch member | 36 | 36 | 36 | 89 | 91 | 91 |
| stage batch tick | 14 | 15 | 15 | 38 | 42 | 44 |
| stage batch wire | 30 | 38 | 65 | 77 | 146 | 285 |
| stage credit answer | 79 | 91 | 91 | 198 | 235 | 295 |
| stage credit held | 18 | 25 | 26 | 36 | 39 | 39 |
| stage credit member | 3 | 3 | 3 | 15 | 17 | 18 |
| stage credit wire | 28 | 36 | 56 | 71 | 128 | 265 |
| stage finality answer | 862 | 862 | 912 | 1,925 | 1,925 | 1,975 |
| stage finality held | 1 | 1 | 1 | 29 | 32 | 33 |
| stage finality member | 215 | 225 | 225 | 295 | 295 | 295 |
| stage finality wire | 30 | 42 | 65 | 73 | 140 | 310 |
| stage lookup answer | 60 | 69 | 85 | 122 | 190 | 390 |
| stage lookup held | 9 | 14 | 16 | 35 | 37 | 37 |
| stage lookup member | 3 | 3 | 3 | 18 | 20 | 21 |
| stage lookup tick | 27 | 28 | 29 | 73 | 75 | 77 |
| stage lookup wire | 26 | 44 | 56 | 87 | 150 | 370 |
| stage ranges held | 1 | 1 | 1 | 20 | 30 | 30 |
| stage ranges member | 34 | 38 | 38 | 99 | 104 | 110 |
| stage ranges wire | 17 | 33 | 48 | 56 | 122 | 295 |
| stage read answer | 73 | 91 | 110 | 275 | 370 | 470 |
| stage read held | 1 | 1 | 1 | 22 | 30 | 30 |
| stage read member | 35 | 38 | 38 | 110 | 114 | 120 |
| stage read tick | 13 | 14 | 15 | 31 | 33 | 33 |
| stage read wire | 19 | 35 | 50 | 69 | 132 | 330 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (16) | 0% | 10% | 4% | 17% | 0% | 20% | 50% | 28% | 49% | 55 | 5.2 |
| main (5) | 0% | 6% | 3% | 12% | 1% | 17% | 61% | 47% | 36% | 12 | 0.5 |
| shard (160) | 15% | 6% | 8% | 8% | 1% | 18% | 44% | 16% | 64% | 1240 | 16.6 |
| store (12) | 0% | 11% | 6% | 13% | 0% | 16% | 54% | 16% | 47% | 28 | 2.5 |
| teller (32) | 0% | 23% | 6% | 21% | 0% | 18% | 33% | 21% | 51% | 183 | 12.0 |
| verifier (24) | 0% | 5% | 1% | 8% | 0% | 11% | 74% | 57% | 31% | 21 | 0.7 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 642.3 | 1.57 |
| shard: core | 188.7 | 0.35 |
| shard: checkpoint | 130.3 | 0.20 |
| shard: tellers | 94.8 | 0.20 |
| shard: seal | 42.7 | 0.12 |
| main: core | 4.5 | 0.34 |
| main: peers | 1.0 | 0.16 |
| main: objects | 0.9 | 0.07 |
| main: spool | 0.8 | 0.06 |
| main: checker(1) | 0.8 | 0.16 |
| main: checker(0) | 0.8 | 0.15 |
| main: log | 0.5 | 0.04 |
| main: verify(0) | 0.5 | 0.09 |
| main: checker(2) | 0.5 | 0.08 |
| teller: door | 117.4 | 1.36 |
| teller: loop | 63.9 | 0.71 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 39 | 2,904 | storing 1,862 | 51 18 49 1 23 | 22 26 27 42 51 | 0 | 6 |
| 21 | 2,642 | storing 1,438 | 28 25 1 11 19 | 32 33 52 45 60 | 0 | 14 |
| 62 | 2,484 | proving 1,112 | 21 0 40 9 8 | 37 50 30 43 73 | 0 | 9 |
| 29 | 2,435 | storing 1,362 | 36 4 8 11 17 | 31 48 44 43 66 | 0 | 5 |
| 53 | 2,335 | storing 1,362 | 28 2 3 7 16 | 31 46 46 40 66 | 0 | 14 |
| 32 | 2,312 | verifying 712 | 19 11 55 25 34 | 33 36 23 31 46 | 0 | 7 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 1,180 | 1,827 | 2,867 |
| 5 | 1,335 | 2,277 | 3,228 |
| 10 | 1,106 | 2,212 | 3,146 |
| 15 | 1,098 | 1,810 | 2,589 |
| 20 | 1,155 | 2,212 | 2,785 |

The most elections on one shard: 0

## 599,798 a second for 30 s, from 1799576482

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 35 | 41 | 52 | 82 | 98 | 105 |
| sealing | 298 | 312 | 328 | 712 | 738 | 738 |
| proving | 298 | 342 | 388 | 1,088 | 1,162 | 1,338 |
| verifying | 88 | 115 | 145 | 342 | 662 | 1,088 |
| storing | 1 | 1 | 1 | 588 | 838 | 1,338 |
| anchoring | 92 | 135 | 145 | 298 | 328 | 838 |
| sending | 1 | 1 | 1 | 1 | 5 | 39 |
| crediting | 35 | 41 | 52 | 82 | 98 | 145 |
| caller's credit | 1,183 | 1,260 | 1,328 | 1,960 | 2,234 | 2,515 |
| balance read | 161 | 187 | 243 | 446 | 493 | 658 |
| status check | 158 | 180 | 237 | 425 | 461 | 647 |
| statement page | 390 | 466 | 571 | 858 | 967 | 1,103 |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 1,175 | 1,225 | 1,225 | 1,975 | 2,450 | 3,050 |
| call getAccount 200 | 152 | 198 | 212 | 462 | 488 | 825 |
| call getKey 200 | 152 | 182 | 198 | 438 | 488 | 775 |
| call getStatement 200 | 362 | 438 | 488 | 975 | 975 | 1,225 |
| stage batch answer | 85 | 99 | 138 | 186 | 225 | 295 |
| stage batch held | 1 | 1 | 1 | 31 | 33 | 33 |
| stage batch member | 36 | 36 | 36 | 87 | 87 | 87 |
| stage batch tick | 10 | 13 | 13 | 39 | 44 | 46 |
| stage batch wire | 44 | 56 | 91 | 122 | 156 | 275 |
| stage credit answer | 89 | 95 | 95 | 235 | 265 | 295 |
| stage credit held | 20 | 24 | 25 | 36 | 38 | 39 |
| stage credit member | 3 | 3 | 3 | 16 | 17 | 17 |
| stage credit wire | 40 | 52 | 81 | 120 | 150 | 255 |
| stage finality answer | 838 | 838 | 838 | 1,775 | 1,775 | 1,825 |
| stage finality held | 1 | 1 | 1 | 30 | 33 | 33 |
| stage finality member | 215 | 215 | 225 | 295 | 295 | 295 |
| stage finality wire | 44 | 58 | 91 | 122 | 158 | 275 |
| stage lookup answer | 73 | 93 | 120 | 158 | 198 | 295 |
| stage lookup held | 12 | 15 | 17 | 35 | 37 | 37 |
| stage lookup member | 3 | 3 | 3 | 19 | 21 | 21 |
| stage lookup tick | 25 | 28 | 28 | 75 | 77 | 81 |
| stage lookup wire | 39 | 61 | 87 | 120 | 174 | 285 |
| stage ranges held | 1 | 1 | 1 | 20 | 30 | 31 |
| stage ranges member | 34 | 38 | 38 | 95 | 99 | 102 |
| stage ranges wire | 34 | 54 | 69 | 99 | 150 | 265 |
| stage read answer | 99 | 122 | 150 | 295 | 450 | 512 |
| stage read held | 1 | 1 | 1 | 22 | 29 | 30 |
| stage read member | 35 | 38 | 38 | 102 | 104 | 114 |
| stage read tick | 9 | 14 | 14 | 32 | 34 | 35 |
| stage read wire | 37 | 56 | 75 | 104 | 156 | 275 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (16) | 0% | 19% | 6% | 18% | 0% | 10% | 46% | 24% | 42% | 52 | 4.4 |
| main (5) | 0% | 8% | 3% | 14% | 1% | 14% | 60% | 46% | 34% | 7 | 0.3 |
| shard (160) | 15% | 8% | 7% | 8% | 1% | 17% | 45% | 17% | 65% | 630 | 9.9 |
| store (12) | 0% | 8% | 5% | 11% | 0% | 17% | 60% | 11% | 52% | 11 | 1.1 |
| teller (32) | 0% | 37% | 7% | 23% | 0% | 13% | 20% | 14% | 45% | 140 | 8.0 |
| verifier (24) | 0% | 8% | 1% | 10% | 0% | 9% | 72% | 58% | 24% | 15 | 0.5 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 321.2 | 1.51 |
| shard: core | 103.2 | 0.41 |
| shard: tellers | 49.7 | 0.22 |
| shard: seal | 31.3 | 0.10 |
| shard: checkpoint | 29.6 | 0.10 |
| shard: keys | 16.2 | 0.06 |
| shard: archive | 14.1 | 0.07 |
| main: core | 2.7 | 0.33 |
| main: peers | 0.9 | 0.28 |
| main: spool | 0.7 | 0.09 |
| main: checker(1) | 0.6 | 0.15 |
| main: checker(0) | 0.5 | 0.12 |
| main: verify(0) | 0.3 | 0.08 |
| main: checker(2) | 0.3 | 0.08 |
| main: log | 0.3 | 0.04 |
| main: objects | 0.2 | 0.03 |
| main: checker(3) | 0.2 | 0.05 |
| teller: door | 98.4 | 2.16 |
| teller: loop | 40.2 | 0.86 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 43 | 2,515 | anchoring 838 | 16 27 35 35 1 | 31 23 29 31 69 | 0 | 5 |
| 13 | 2,476 | storing 1,338 | 1 14 8 6 16 | 52 48 45 50 68 | 0 | 8 |
| 51 | 2,382 | storing 1,088 | 36 7 3 0 0 | 29 46 50 53 89 | 0 | 5 |
| 10 | 2,345 | anchoring 838 | 34 16 14 12 0 | 32 39 45 40 78 | 0 | 5 |
| 33 | 2,279 | anchoring 588 | 15 3 23 44 2 | 29 41 35 28 71 | 0 | 8 |
| 62 | 2,261 | storing 1,088 | 8 3 43 11 7 | 38 50 30 44 76 | 0 | 16 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 1,303 | 2,310 | 3,031 |
| 5 | 1,188 | 1,745 | 2,818 |
| 10 | 1,163 | 1,720 | 2,916 |
| 15 | 1,171 | 1,720 | 3,129 |
| 20 | 1,221 | 1,843 | 2,703 |
| 25 | 1,180 | 1,696 | 3,015 |

The most elections on one shard: 1

## 299,970 a second for 75 s, from 1799576542

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 43 | 47 | 78 | 155 | 195 | 282 |
| sealing | 312 | 328 | 358 | 738 | 738 | 15,250 |
| proving | 312 | 388 | 418 | 1,112 | 1,212 | 3,450 |
| verifying | 72 | 82 | 105 | 662 | 1,312 | 3,750 |
| storing | 1 | 1 | 1 | 1,062 | 2,250 | 2,750 |
| anchoring | 165 | 175 | 252 | 938 | 2,450 | 16,250 |
| sending | 1 | 1 | 1 | 1 | 12 | 28 |
| crediting | 43 | 47 | 78 | 165 | 195 | 268 |
| caller's credit | 1,426 | 1,578 | 2,626 | 5,087 | 6,066 | 8,921 |
| balance read | 212 | 273 | 830 | never | never | never |
| status check | 210 | 275 | 806 | never | never | never |
| statement page | 521 | 618 | 1,166 | never | never | never |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 1,275 | 1,425 | 1,675 | 4,850 | 7,250 | 8,250 |
| call getAccount 200 | 182 | 198 | 262 | 975 | 1,075 | 1,325 |
| call getKey 200 | 182 | 198 | 262 | 975 | 1,125 | 1,275 |
| call getStatement 200 | 438 | 488 | 675 | 2,750 | 3,350 | 3,650 |
| stage batch answer | 91 | 97 | 140 | 470 | 788 | 838 |
| stage batch held | 1 | 1 | 1 | 32 | 33 | 33 |
| stage batch member | 36 | 42 | 46 | 114 | 156 | 166 |
| stage batch tick | 11 | 15 | 17 | 245 | 1,188 | 1,312 |
| stage batch wire | 32 | 50 | 65 | 285 | 538 | 688 |
| stage credit answer | 91 | 104 | 116 | 410 | 788 | 838 |
| stage credit held | 17 | 20 | 21 | 36 | 38 | 38 |
| stage credit member | 3 | 3 | 3 | 21 | 40 | 44 |
| stage credit wire | 28 | 44 | 50 | 255 | 350 | 490 |
| stage finality answer | 912 | 1,062 | 1,162 | 3,950 | 4,850 | 4,850 |
| stage finality held | 1 | 1 | 1 | 33 | 34 | 34 |
| stage finality member | 215 | 215 | 225 | 295 | 295 | 295 |
| stage finality wire | 33 | 50 | 67 | 295 | 490 | 688 |
| stage lookup answer | 97 | 110 | 146 | 662 | 712 | 912 |
| stage lookup held | 8 | 12 | 12 | 36 | 37 | 38 |
| stage lookup member | 3 | 3 | 3 | 20 | 22 | 23 |
| stage lookup tick | 21 | 27 | 28 | 75 | 77 | 79 |
| stage lookup wire | 37 | 58 | 75 | 390 | 888 | 988 |
| stage ranges held | 1 | 1 | 1 | 29 | 30 | 31 |
| stage ranges member | 37 | 44 | 48 | 285 | 350 | 350 |
| stage ranges wire | 28 | 48 | 58 | 275 | 738 | 762 |
| stage read answer | 132 | 146 | 190 | 838 | 912 | 962 |
| stage read held | 1 | 1 | 1 | 28 | 30 | 30 |
| stage read member | 40 | 48 | 60 | 410 | 410 | 430 |
| stage read tick | 11 | 14 | 15 | 33 | 34 | 34 |
| stage read wire | 31 | 52 | 67 | 430 | 888 | 962 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (16) | 0% | 13% | 6% | 19% | 0% | 13% | 50% | 25% | 47% | 77 | 8.3 |
| main (5) | 0% | 5% | 3% | 11% | 1% | 23% | 56% | 40% | 38% | 11 | 0.5 |
| shard (160) | 15% | 5% | 6% | 8% | 1% | 14% | 51% | 20% | 64% | 1128 | 16.0 |
| store (12) | 0% | 10% | 5% | 13% | 0% | 15% | 58% | 15% | 43% | 24 | 2.4 |
| teller (32) | 0% | 25% | 6% | 21% | 0% | 13% | 34% | 15% | 34% | 202 | 14.2 |
| verifier (24) | 0% | 6% | 1% | 8% | 0% | 7% | 78% | 62% | 20% | 22 | 0.7 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 647.8 | 1.55 |
| shard: core | 179.3 | 0.33 |
| shard: tellers | 87.0 | 0.20 |
| shard: checkpoint | 38.2 | 0.06 |
| shard: seal | 36.9 | 0.07 |
| main: core | 4.3 | 0.35 |
| main: peers | 1.9 | 0.22 |
| main: spool | 1.0 | 0.09 |
| main: objects | 0.6 | 0.05 |
| main: checker(0) | 0.6 | 0.05 |
| main: checker(1) | 0.5 | 0.05 |
| main: verify(0) | 0.5 | 0.05 |
| main: log | 0.4 | 0.03 |
| main: checker(2) | 0.4 | 0.03 |
| teller: door | 138.9 | 1.90 |
| teller: loop | 60.7 | 0.78 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 61 | 8,921 | anchoring 16,250 | 14 22 3 27 22 | 61 56 41 28 56 | 1 | 6 |
| 14 | 8,114 | anchoring 1,362 | 5 15 7 21 5 | 72 59 44 38 71 | 3 | 2,982 |
| 46 | 8,028 | acknowledging 282 | 8 9 8 56 36 | 64 63 37 20 31 | 4 | 2,982 |
| 30 | 8,008 | verifying 1,112 | 2 7 7 16 2 | 74 69 40 33 73 | 3 | 2,982 |
| 62 | 7,827 | storing 1,462 | 22 1 27 1 8 | 56 76 28 47 65 | 1 | 2,982 |
| 32 | 7,467 | anchoring 4,750 | 6 8 41 23 3 | 63 64 24 26 61 | 3 | 6 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 1,130 | 1,688 | 2,343 |
| 5 | 1,327 | 6,750 | 11,403 |
| 10 | 3,195 | 7,012 | 12,321 |
| 15 | 2,376 | 4,588 | 7,406 |
| 20 | 1,761 | 2,884 | 4,588 |
| 25 | 1,778 | 2,982 | 4,588 |
| 30 | 1,352 | 2,703 | 4,620 |
| 35 | 1,155 | 2,638 | 12,911 |
| 40 | 1,147 | 3,785 | 17,695 |
| 45 | 1,819 | 5,898 | 16,122 |
| 50 | 1,597 | 4,784 | 16,908 |
| 55 | 1,458 | 7,176 | 12,452 |
| 60 | 1,417 | 5,472 | 10,093 |
| 65 | 1,212 | 4,227 | 8,356 |
| 70 | 1,171 | 2,802 | 5,407 |

The most elections on one shard: 4
