# Times at full size, at 79eabab1

The output of `python3 -m scripts.full_size times`, for [decision 790](../../decisions/790-the-worst-shard-at-full-size.md), with every shard in the table of the slowest. A step of the last table is 10 s.

## 599,956 a second for 180 s, from 1799590872

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 31 | 33 | 45 | 49 | 92 | 372 |
| sealing | 298 | 298 | 328 | 712 | 712 | 862 |
| proving | 282 | 282 | 312 | 478 | 538 | 1,288 |
| verifying | 24 | 26 | 26 | 88 | 98 | 165 |
| storing | 1 | 1 | 1 | 72 | 88 | 418 |
| anchoring | 78 | 82 | 135 | 185 | 195 | 612 |
| sending | 1 | 1 | 1 | 1 | 1 | 1 |
| crediting | 31 | 35 | 45 | 49 | 92 | 462 |
| caller's credit | 892 | 931 | 1,222 | 1,221 | 1,795 | 3,316 |
| balance read | 94 | 110 | 365 | 213 | 391 | 2,892 |
| status check | 91 | 106 | 358 | 192 | 356 | 2,822 |
| statement page | 206 | 238 | 490 | 471 | 640 | never |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 825 | 825 | 825 | 1,475 | 1,475 | 1,475 |
| call getAccount 200 | 72 | 78 | 82 | 242 | 242 | 242 |
| call getKey 200 | 68 | 72 | 78 | 228 | 242 | 242 |
| call getKey 404 | 78 | 88 | 168 | 975 | 975 | 975 |
| call getStatement 200 | 182 | 198 | 212 | 488 | 488 | 488 |
| call metrics 200 | 2 | 2 | 2 | 5 | 5 | 5 |
| stage batch answer | 71 | 73 | 75 | 128 | 140 | 156 |
| stage batch held | 8 | 25 | 25 | 39 | 48 | 48 |
| stage batch member | 32 | 32 | 32 | 69 | 69 | 71 |
| stage batch tick | 1 | 1 | 1 | 21 | 24 | 25 |
| stage batch wire | 16 | 28 | 31 | 50 | 73 | 97 |
| stage credit answer | 40 | 50 | 50 | 116 | 122 | 122 |
| stage credit held | 1 | 23 | 23 | 30 | 38 | 38 |
| stage credit member | 1 | 1 | 1 | 8 | 8 | 8 |
| stage credit wire | 15 | 28 | 30 | 48 | 69 | 93 |
| stage finality answer | 662 | 662 | 662 | 988 | 988 | 1,012 |
| stage finality held | 13 | 16 | 16 | 40 | 40 | 40 |
| stage finality member | 205 | 215 | 215 | 295 | 295 | 295 |
| stage finality wire | 17 | 29 | 34 | 54 | 75 | 116 |
| stage lookup answer | 40 | 46 | 50 | 85 | 104 | 120 |
| stage lookup held | 21 | 22 | 22 | 39 | 39 | 39 |
| stage lookup member | 1 | 1 | 1 | 10 | 11 | 11 |
| stage lookup tick | 21 | 21 | 22 | 61 | 65 | 67 |
| stage lookup wire | 14 | 21 | 24 | 54 | 77 | 99 |
| stage ranges held | 1 | 1 | 1 | 4 | 6 | 6 |
| stage ranges member | 25 | 25 | 26 | 60 | 63 | 63 |
| stage ranges wire | 10 | 14 | 17 | 37 | 65 | 89 |
| stage read answer | 44 | 52 | 58 | 156 | 186 | 198 |
| stage read held | 1 | 1 | 1 | 3 | 4 | 4 |
| stage read member | 25 | 26 | 26 | 69 | 71 | 73 |
| stage read tick | 17 | 17 | 17 | 48 | 52 | 52 |
| stage read wire | 10 | 15 | 19 | 44 | 73 | 95 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (32) | 0% | 16% | 5% | 24% | 0% | 12% | 43% | 13% | 35% | 43 | 4.4 |
| main (5) | 0% | 3% | 2% | 11% | 1% | 14% | 69% | 44% | 34% | 3 | 0.2 |
| shard (160) | 17% | 7% | 6% | 10% | 1% | 10% | 49% | 23% | 55% | 548 | 10.9 |
| store (10) | 0% | 15% | 8% | 22% | 0% | 7% | 47% | 23% | 14% | 16 | 2.2 |
| teller (32) | 0% | 24% | 4% | 19% | 0% | 9% | 43% | 32% | 23% | 119 | 7.6 |
| verifier (17) | 0% | 9% | 2% | 13% | 0% | 6% | 69% | 64% | 19% | 12 | 0.6 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 316.5 | 1.31 |
| shard: core | 82.9 | 0.32 |
| shard: tellers | 35.1 | 0.14 |
| shard: seal | 20.2 | 0.06 |
| shard: checkpoint | 17.2 | 0.05 |
| shard: keys | 15.1 | 0.05 |
| shard: archive | 11.2 | 0.04 |
| main: core | 1.6 | 0.24 |
| main: objects | 0.4 | 0.07 |
| main: log | 0.3 | 0.05 |
| main: spool | 0.1 | 0.03 |
| main: offload | 0.1 | 0.02 |
| main: archive | 0.1 | 0.01 |
| teller: door | 85.2 | 1.90 |
| teller: loop | 19.0 | 0.42 |
| teller: links | 14.0 | 0.31 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 23 | 3,316 | verifying 92 | 9 6 11 7 21 | 45 41 47 50 60 | 0 | 655 |
| 55 | 3,283 | acknowledging 72 | 15 4 4 4 21 | 45 49 46 50 60 | 0 | 655 |
| 30 | 2,796 | proving 1,288 | 55 45 7 11 5 | 23 24 43 37 69 | 1 | 9 |
| 0 | 2,333 | anchoring 195 | 12 26 2 5 7 | 44 31 47 45 77 | 0 | 57 |
| 32 | 2,327 | storing 82 | 11 9 4 2 7 | 43 45 48 47 77 | 0 | 57 |
| 24 | 1,858 | proving 662 | 3 54 5 12 1 | 39 23 40 38 82 | 1 | 19 |
| 41 | 1,837 | proving 912 | 54 25 29 3 11 | 23 33 34 40 67 | 0 | 10 |
| 59 | 1,795 | acknowledging 82 | 34 15 11 5 7 | 30 40 37 40 77 | 0 | 12 |
| 43 | 1,757 | proving 688 | 25 27 7 4 13 | 33 34 46 48 65 | 0 | 22 |
| 57 | 1,498 | crediting 98 | 33 7 17 13 3 | 32 45 38 39 76 | 1 | 13 |
| 11 | 1,405 | proving 492 | 7 7 1 18 13 | 40 39 48 42 65 | 0 | 22 |
| 44 | 1,398 | anchoring 252 | 31 13 8 7 9 | 36 39 44 47 69 | 1 | 10 |
| 28 | 1,358 | proving 612 | 7 36 3 17 1 | 39 29 43 38 80 | 0 | 17 |
| 2 | 1,349 | proving 538 | 9 6 1 7 6 | 42 44 51 51 77 | 0 | 25 |
| 58 | 1,347 | acknowledging 88 | 25 7 11 11 17 | 33 40 43 47 64 | 0 | 19 |
| 47 | 1,329 | crediting 88 | 45 12 10 7 2 | 24 44 41 41 80 | 0 | 11 |
| 60 | 1,329 | crediting 68 | 27 16 2 5 1 | 34 41 47 47 80 | 0 | 17 |
| 34 | 1,326 | proving 492 | 17 18 4 12 6 | 35 37 46 42 77 | 0 | 25 |
| 18 | 1,315 | proving 538 | 14 10 15 10 5 | 33 43 40 41 75 | 0 | 12 |
| 45 | 1,305 | crediting 98 | 36 5 7 13 10 | 29 46 44 41 71 | 1 | 15 |
| 26 | 1,290 | crediting 78 | 6 25 16 4 17 | 45 33 40 46 64 | 0 | 19 |
| 37 | 1,288 | acknowledging 49 | 2 20 1 1 5 | 56 41 51 51 78 | 0 | 25 |
| 5 | 1,286 | verifying 92 | 3 6 3 4 5 | 48 43 46 46 78 | 0 | 25 |
| 13 | 1,278 | proving 538 | 16 55 5 9 10 | 41 23 44 38 71 | 0 | 15 |
| 54 | 1,274 | acknowledging 92 | 20 12 3 6 8 | 41 40 49 46 72 | 0 | 9 |
| 12 | 1,263 | proving 512 | 15 18 7 29 9 | 40 36 41 34 69 | 0 | 10 |
| 25 | 1,256 | verifying 92 | 10 2 5 3 3 | 44 44 47 49 76 | 0 | 13 |
| 4 | 1,232 | proving 492 | 15 5 27 13 2 | 34 49 35 46 79 | 0 | 10 |
| 17 | 1,232 | crediting 72 | 26 17 6 8 1 | 31 35 47 45 84 | 0 | 10 |
| 40 | 1,230 | proving 492 | 6 33 18 3 3 | 41 32 42 46 81 | 0 | 14 |
| 6 | 1,229 | proving 492 | 31 9 3 7 3 | 34 45 40 44 80 | 0 | 17 |
| 53 | 1,229 | proving 538 | 3 31 12 15 4 | 42 34 38 40 80 | 0 | 10 |
| 20 | 1,221 | storing 92 | 14 2 4 3 5 | 44 56 50 50 80 | 0 | 20 |
| 27 | 1,221 | storing 82 | 3 31 2 8 7 | 44 36 47 46 77 | 0 | 12 |
| 38 | 1,220 | crediting 78 | 1 15 6 7 3 | 45 45 50 49 80 | 0 | 17 |
| 42 | 1,220 | proving 512 | 2 34 9 23 6 | 44 30 38 35 75 | 0 | 11 |
| 56 | 1,220 | storing 115 | 7 4 8 4 1 | 48 47 46 49 82 | 0 | 19 |
| 51 | 1,219 | crediting 78 | 18 15 37 11 6 | 37 34 33 43 69 | 0 | 9 |
| 52 | 1,211 | acknowledging 49 | 5 3 7 6 5 | 53 48 50 47 80 | 0 | 20 |
| 29 | 1,208 | crediting 78 | 18 11 5 11 3 | 36 39 45 43 81 | 0 | 13 |
| 15 | 1,206 | verifying 92 | 6 11 11 8 2 | 43 43 44 44 80 | 0 | 11 |
| 46 | 1,206 | proving 492 | 11 30 8 1 13 | 39 33 45 48 70 | 0 | 12 |
| 7 | 1,204 | crediting 72 | 12 3 23 11 9 | 40 39 35 44 72 | 0 | 11 |
| 22 | 1,202 | proving 538 | 6 16 13 37 8 | 43 34 39 33 72 | 0 | 9 |
| 36 | 1,197 | verifying 98 | 6 3 11 3 2 | 46 42 44 49 79 | 0 | 10 |
| 3 | 1,196 | acknowledging 82 | 3 14 7 4 17 | 42 44 49 48 65 | 0 | 10 |
| 48 | 1,193 | anchoring 195 | 7 12 9 5 3 | 46 41 45 44 79 | 0 | 10 |
| 8 | 1,192 | verifying 92 | 4 10 4 1 3 | 49 44 48 51 81 | 0 | 14 |
| 50 | 1,182 | verifying 92 | 5 3 19 11 5 | 49 42 38 44 75 | 0 | 12 |
| 1 | 1,181 | storing 82 | 12 14 3 7 3 | 41 33 49 43 81 | 0 | 9 |
| 49 | 1,180 | acknowledging 49 | 9 9 3 6 1 | 45 42 50 49 84 | 0 | 10 |
| 10 | 1,179 | verifying 98 | 7 3 13 5 6 | 45 44 41 45 75 | 0 | 11 |
| 19 | 1,176 | storing 88 | 6 6 6 9 6 | 44 46 46 45 69 | 0 | 9 |
| 14 | 1,172 | storing 88 | 2 1 6 7 13 | 54 46 49 46 70 | 0 | 12 |
| 9 | 1,170 | acknowledging 49 | 4 6 7 6 11 | 47 45 47 50 67 | 0 | 10 |
| 39 | 1,170 | acknowledging 49 | 16 7 5 27 9 | 34 48 45 35 72 | 0 | 11 |
| 33 | 1,169 | storing 82 | 2 5 13 6 3 | 43 49 46 49 81 | 0 | 9 |
| 63 | 1,169 | storing 88 | 30 3 12 3 11 | 33 48 42 43 72 | 0 | 9 |
| 61 | 1,164 | storing 82 | 13 2 2 16 3 | 39 54 47 40 81 | 0 | 13 |
| 21 | 1,162 | storing 88 | 5 1 4 19 4 | 49 45 49 38 80 | 0 | 10 |
| 16 | 1,160 | storing 78 | 3 2 11 7 3 | 48 43 43 44 79 | 0 | 10 |
| 31 | 1,152 | storing 88 | 1 7 7 2 11 | 46 46 51 47 72 | 0 | 9 |
| 35 | 1,144 | verifying 92 | 10 5 7 2 17 | 43 53 44 47 65 | 0 | 10 |
| 62 | 1,141 | acknowledging 49 | 5 6 6 2 5 | 46 43 49 47 69 | 0 | 9 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 918 | 1,876 | 4,686 |
| 5 | 893 | 1,368 | 4,391 |
| 10 | 893 | 1,540 | 4,588 |
| 15 | 909 | 1,622 | 6,062 |

The most elections on one shard: 1
