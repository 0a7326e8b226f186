# Times at full size, at 6b93d850

The output of `python3 -m scripts.full_size times`, for [decision 865](../../decisions/865-the-limits-at-full-size.md). The loads are in the order of its table, and a step of a timeline is a second. The surge ran inside the steady load before it, so each has the other's work in its tables of nodes and machines.

## 600,064 a second for 40 s, from 1799619222

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 30 | 33 | 39 | 49 | 92 | 155 |
| sealing | 282 | 298 | 298 | 712 | 712 | 738 |
| proving | 282 | 282 | 298 | 538 | 638 | 788 |
| verifying | 28 | 33 | 37 | 98 | 115 | 155 |
| storing | 1 | 1 | 1 | 58 | 115 | 222 |
| anchoring | 78 | 82 | 92 | 175 | 195 | 372 |
| sending | 1 | 1 | 1 | 1 | 1 | 33 |
| crediting | 31 | 35 | 39 | 49 | 92 | 165 |
| caller's credit | 883 | 926 | 1,087 | 1,199 | 1,306 | 2,671 |
| balance read | 92 | 105 | 190 | 226 | 295 | 1,745 |
| status check | 88 | 99 | 183 | 203 | 261 | 1,732 |
| statement page | 197 | 254 | 345 | 431 | 618 | 2,084 |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 825 | 825 | 925 | 1,475 | 1,475 | 1,475 |
| call getAccount 200 | 72 | 82 | 152 | 242 | 242 | 462 |
| call getKey 200 | 72 | 78 | 138 | 228 | 242 | 412 |
| call getKey 404 | 168 | 182 | 182 | 242 | 412 | 488 |
| call getStatement 200 | 182 | 212 | 312 | 488 | 575 | 1,125 |
| call metrics 200 | 2 | 2 | 2 | 5 | 5 | 5 |
| stage batch answer | 71 | 73 | 102 | 128 | 150 | 265 |
| stage batch held | 8 | 25 | 26 | 40 | 46 | 48 |
| stage batch member | 32 | 32 | 32 | 67 | 67 | 69 |
| stage batch tick | 1 | 1 | 1 | 23 | 28 | 29 |
| stage batch wire | 24 | 28 | 56 | 54 | 93 | 235 |
| stage credit answer | 42 | 50 | 58 | 108 | 126 | 182 |
| stage credit held | 1 | 22 | 23 | 30 | 38 | 38 |
| stage credit member | 1 | 1 | 1 | 8 | 9 | 9 |
| stage credit wire | 24 | 27 | 50 | 48 | 89 | 186 |
| stage finality answer | 662 | 662 | 662 | 988 | 988 | 988 |
| stage finality held | 13 | 16 | 17 | 39 | 40 | 40 |
| stage finality member | 205 | 205 | 215 | 295 | 295 | 295 |
| stage finality wire | 24 | 28 | 61 | 52 | 102 | 225 |
| stage lookup answer | 40 | 48 | 87 | 85 | 122 | 265 |
| stage lookup held | 21 | 21 | 21 | 39 | 40 | 40 |
| stage lookup member | 1 | 1 | 1 | 10 | 10 | 11 |
| stage lookup tick | 21 | 21 | 21 | 60 | 67 | 69 |
| stage lookup wire | 15 | 23 | 67 | 60 | 104 | 255 |
| stage ranges held | 1 | 1 | 1 | 4 | 6 | 6 |
| stage ranges member | 25 | 25 | 25 | 58 | 63 | 65 |
| stage ranges wire | 11 | 15 | 56 | 40 | 81 | 190 |
| stage read answer | 44 | 58 | 114 | 158 | 205 | 430 |
| stage read held | 1 | 1 | 1 | 3 | 4 | 4 |
| stage read member | 25 | 25 | 25 | 69 | 71 | 73 |
| stage read tick | 17 | 17 | 18 | 50 | 52 | 54 |
| stage read wire | 11 | 18 | 61 | 48 | 89 | 235 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (32) | 0% | 12% | 3% | 15% | 0% | 13% | 56% | 16% | 53% | 49 | 3.1 |
| main (5) | 0% | 7% | 3% | 14% | 1% | 7% | 68% | 54% | 23% | 3 | 0.2 |
| shard (160) | 17% | 6% | 7% | 10% | 1% | 10% | 49% | 15% | 74% | 557 | 10.5 |
| store (10) | 0% | 14% | 8% | 15% | 0% | 10% | 53% | 39% | 21% | 18 | 1.9 |
| teller (32) | 0% | 25% | 5% | 17% | 0% | 13% | 40% | 26% | 50% | 126 | 6.4 |
| verifier (13) | 0% | 13% | 2% | 13% | 0% | 9% | 63% | 51% | 24% | 13 | 0.4 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 316.9 | 1.35 |
| shard: core | 89.2 | 0.35 |
| shard: tellers | 37.3 | 0.18 |
| shard: seal | 16.5 | 0.07 |
| shard: keys | 15.8 | 0.06 |
| shard: archive | 14.8 | 0.08 |
| shard: check | 11.6 | 0.05 |
| shard: log | 11.4 | 0.04 |
| main: core | 1.6 | 0.24 |
| main: objects | 0.4 | 0.06 |
| main: log | 0.3 | 0.04 |
| main: checker(1) | 0.2 | 0.04 |
| main: checker(0) | 0.2 | 0.03 |
| main: verify(0) | 0.1 | 0.02 |
| main: checker(2) | 0.1 | 0.02 |
| main: checker(3) | 0.1 | 0.02 |
| main: archive | 0.1 | 0.01 |
| teller: door | 88.1 | 2.05 |
| teller: loop | 21.3 | 0.55 |
| teller: links | 15.9 | 0.41 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 30 | 2,671 | acknowledging 82 | 11 22 13 20 2 | 40 36 35 39 78 | 0 | 79 |
| 62 | 2,607 | crediting 68 | 16 1 6 39 2 | 38 40 42 30 78 | 0 | 79 |
| 47 | 1,551 | anchoring 372 | 22 14 20 1 16 | 36 44 39 43 57 | 1 | 9 |
| 59 | 1,384 | storing 222 | 42 4 1 13 4 | 34 44 42 40 81 | 1 | 9 |
| 63 | 1,318 | acknowledging 88 | 22 45 17 7 2 | 38 26 41 42 77 | 0 | 22 |
| 31 | 1,313 | storing 115 | 12 2 34 7 2 | 35 47 38 43 77 | 0 | 22 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 897 | 1,360 | 2,327 |
| 5 | 864 | 1,188 | 1,565 |
| 10 | 877 | 1,204 | 1,974 |
| 15 | 901 | 1,303 | 1,892 |
| 20 | 918 | 1,327 | 2,032 |
| 25 | 909 | 1,999 | 4,358 |
| 30 | 893 | 1,352 | 2,458 |
| 35 | 889 | 1,237 | 1,696 |

The most elections on one shard: 1

## 199,954 a second for 25 s, from 1799619291

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 30 | 35 | 43 | 49 | 98 | 175 |
| sealing | 282 | 282 | 298 | 712 | 712 | 738 |
| proving | 282 | 282 | 298 | 612 | 862 | 1,112 |
| verifying | 17 | 20 | 22 | 72 | 92 | 268 |
| storing | 0 | 1 | 1 | 1 | 39 | 88 |
| anchoring | 72 | 82 | 115 | 98 | 195 | 312 |
| sending | 0 | 1 | 1 | 1 | 1 | 30 |
| crediting | 28 | 35 | 43 | 49 | 98 | 298 |
| caller's credit | 705 | 741 | 812 | 979 | 1,124 | 1,469 |
| balance read |  |  |  |  |  |  |
| status check |  |  |  |  |  |  |
| statement page |  |  |  |  |  |  |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call metrics 200 | 2 | 2 | 2 | 5 | 5 | 5 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (32) | 0% | 4% | 1% | 8% | 0% | 12% | 75% | 41% | 45% | 49 | 3.0 |
| main (5) | 0% | 5% | 2% | 13% | 1% | 3% | 76% | 71% | 6% | 8 | 0.5 |
| shard (160) | 17% | 2% | 5% | 7% | 1% | 11% | 58% | 25% | 63% | 1282 | 14.6 |
| store (10) | 0% | 12% | 6% | 11% | 0% | 13% | 58% | 38% | 22% | 45 | 3.1 |
| teller (32) | 0% | 0% | 0% | 2% | 0% | 2% | 96% | 90% | 8% | 4 | 0.5 |
| verifier (13) | 0% | 9% | 1% | 8% | 0% | 7% | 74% | 56% | 35% | 30 | 0.8 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 943.8 | 1.51 |
| shard: core | 146.6 | 0.29 |
| shard: check | 34.8 | 0.06 |
| shard: clients | 33.3 | 0.14 |
| shard: signatures | 32.6 | 0.15 |
| shard: log | 32.1 | 0.04 |
| main: core | 4.9 | 0.23 |
| main: objects | 1.0 | 0.05 |
| main: log | 0.9 | 0.04 |
| main: archive | 0.2 | 0.01 |
| main: clients | 0.2 | 0.01 |
| main: storefinal | 0.2 | 0.01 |
| teller: loop | 1.5 | 0.02 |
| teller: links | 1.0 | 0.01 |
| teller: tokio-rt-worker | 0.7 | 0.01 |
| teller: door | 0.2 | 0.00 |
| teller: lookout | 0.1 | 0.00 |
| teller: kedge | 0.1 | 0.00 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 37 | 1,469 | proving 1,112 | 54 1 2 1 5 | 28 62 58 63 83 | 1 | 2 |
| 0 | 1,163 | anchoring 268 | 25 10 3 32 39 | 43 38 57 49 43 | 0 | 3 |
| 24 | 1,162 | anchoring 268 | 14 30 1 19 6 | 47 41 60 55 81 | 0 | 2 |
| 34 | 1,148 | acknowledging 135 | 55 13 2 20 6 | 25 40 51 60 80 | 0 | 2 |
| 30 | 1,132 | proving 862 | 5 2 5 11 1 | 55 53 64 60 89 | 0 | 69 |
| 47 | 1,126 | anchoring 268 | 2 25 11 3 40 | 53 43 60 57 42 | 0 | 2 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 709 | 1,012 | 1,376 |
| 5 | 721 | 1,073 | 1,704 |
| 10 | 725 | 1,044 | 1,384 |
| 15 | 717 | 1,012 | 1,253 |
| 20 | 705 | 999 | 1,409 |

The most elections on one shard: 1

## 199,936 a second for 25 s, from 1799619366

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 30 | 35 | 41 | 49 | 92 | 98 |
| sealing | 282 | 282 | 298 | 712 | 712 | 738 |
| proving | 282 | 282 | 298 | 612 | 688 | 938 |
| verifying | 15 | 17 | 31 | 47 | 72 | 155 |
| storing | 0 | 1 | 1 | 1 | 12 | 72 |
| anchoring | 78 | 78 | 145 | 145 | 195 | 418 |
| sending | 0 | 0 | 1 | 1 | 1 | 18 |
| crediting | 30 | 30 | 30 | 68 | 68 | 68 |
| caller's credit | 708 | 748 | 829 | 991 | 1,123 | 2,769 |
| balance read |  |  |  |  |  |  |
| status check |  |  |  |  |  |  |
| statement page |  |  |  |  |  |  |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call metrics 200 | 2 | 2 | 2 | 5 | 5 | 5 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (32) | 0% | 3% | 1% | 4% | 0% | 9% | 83% | 45% | 44% | 36 | 1.1 |
| main (5) | 0% | 5% | 3% | 12% | 1% | 8% | 71% | 55% | 26% | 7 | 0.5 |
| shard (160) | 17% | 1% | 4% | 6% | 1% | 10% | 60% | 24% | 59% | 1258 | 11.9 |
| store (10) | 0% | 11% | 6% | 10% | 0% | 16% | 56% | 33% | 39% | 45 | 2.9 |
| teller (32) | 0% | 0% | 0% | 1% | 0% | 2% | 97% | 90% | 8% | 3 | 0.5 |
| verifier (13) | 0% | 8% | 1% | 8% | 0% | 6% | 77% | 61% | 20% | 23 | 0.7 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 955.9 | 1.47 |
| shard: core | 126.6 | 0.32 |
| shard: signatures | 35.1 | 0.15 |
| shard: log | 30.9 | 0.04 |
| shard: check | 28.3 | 0.05 |
| main: core | 4.6 | 0.26 |
| main: objects | 1.0 | 0.05 |
| main: log | 0.9 | 0.04 |
| main: archive | 0.2 | 0.01 |
| main: clients | 0.2 | 0.01 |
| main: storefinal | 0.2 | 0.01 |
| teller: loop | 1.3 | 0.02 |
| teller: links | 0.9 | 0.01 |
| teller: tokio-rt-worker | 0.7 | 0.01 |
| teller: door | 0.2 | 0.00 |
| teller: lookout | 0.1 | 0.00 |
| teller: kedge | 0.1 | 0.00 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 39 | 2,769 | proving 888 | 7 30 11 6 7 | 53 48 60 59 80 | 0 | 1,668 |
| 7 | 2,722 | anchoring 175 | 15 7 1 1 7 | 51 56 67 61 80 | 0 | 1,668 |
| 18 | 2,367 | proving 938 | 35 59 0 4 4 | 48 24 55 56 80 | 0 | 951 |
| 50 | 1,841 | proving 688 | 0 0 1 5 4 | 64 62 72 68 80 | 0 | 951 |
| 15 | 1,293 | verifying 78 | 0 20 22 9 2 | 55 49 56 65 83 | 0 | 295 |
| 47 | 1,242 | acknowledging 49 | 9 1 16 1 2 | 56 72 51 64 83 | 0 | 295 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 745 | 1,917 | 3,031 |
| 5 | 717 | 1,008 | 1,171 |
| 10 | 713 | 999 | 1,196 |
| 15 | 705 | 975 | 1,122 |
| 20 | 700 | 1,090 | 1,786 |

The most elections on one shard: 1

## 199,995 a second for 35 s, from 1799619416

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 30 | 37 | 39 | 52 | 98 | 252 |
| sealing | 358 | 372 | 448 | 1,088 | 1,138 | 1,362 |
| proving | 328 | 342 | 372 | 1,688 | 1,938 | 3,450 |
| verifying | 24 | 28 | 31 | 268 | 312 | 418 |
| storing | 0 | 1 | 1 | 1 | 39 | 145 |
| anchoring | 78 | 82 | 115 | 175 | 195 | 862 |
| sending | 0 | 1 | 1 | 1 | 1 | 6 |
| crediting | 30 | 37 | 39 | 49 | 98 | 252 |
| caller's credit | 1,155 | 1,544 | 1,837 | 2,652 | 3,267 | 7,868 |
| balance read |  |  |  |  |  |  |
| status check |  |  |  |  |  |  |
| statement page |  |  |  |  |  |  |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call metrics 200 | 2 | 2 | 2 | 5 | 5 | 5 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (32) | 0% | 4% | 1% | 8% | 0% | 16% | 70% | 37% | 48% | 52 | 3.0 |
| main (5) | 0% | 4% | 2% | 11% | 1% | 6% | 76% | 59% | 22% | 6 | 0.4 |
| shard (160) | 26% | 0% | 6% | 7% | 1% | 10% | 50% | 26% | 51% | 1748 | 14.4 |
| store (10) | 0% | 11% | 6% | 10% | 0% | 17% | 56% | 23% | 52% | 43 | 3.0 |
| teller (32) | 0% | 0% | 0% | 1% | 0% | 1% | 97% | 92% | 6% | 3 | 0.5 |
| verifier (13) | 0% | 9% | 1% | 8% | 0% | 6% | 75% | 62% | 17% | 27 | 0.7 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 1417.0 | 1.60 |
| shard: core | 141.5 | 0.29 |
| main: core | 3.8 | 0.19 |
| main: objects | 0.8 | 0.04 |
| main: log | 0.6 | 0.03 |
| main: clients | 0.2 | 0.01 |
| main: archive | 0.2 | 0.01 |
| teller: loop | 1.3 | 0.02 |
| teller: links | 0.8 | 0.01 |
| teller: tokio-rt-worker | 0.7 | 0.01 |
| teller: door | 0.2 | 0.00 |
| teller: kedge | 0.1 | 0.00 |
| teller: lookout | 0.1 | 0.00 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 18 | 7,868 | proving 2,450 | 12 28 1 2 3 | 47 35 55 56 78 | 0 | 5,308 |
| 50 | 7,729 | proving 2,450 | 2 0 20 5 3 | 44 49 48 53 78 | 0 | 5,308 |
| 0 | 4,915 | proving 3,450 | 33 23 0 1 2 | 35 41 55 52 62 | 1 | 2 |
| 53 | 3,545 | proving 3,450 | 17 41 0 5 1 | 41 31 53 51 61 | 0 | 1,058 |
| 27 | 3,283 | verifying 312 | 1 1 0 0 3 | 54 52 61 56 75 | 0 | 2,161 |
| 12 | 3,281 | verifying 312 | 10 1 1 29 | 41 56 59 49 | 0 | 2,175 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 807 | 6,881 | 8,651 |
| 5 | 2,056 | 3,359 | 5,276 |
| 10 | 2,064 | 2,753 | 3,850 |
| 15 | 2,040 | 2,720 | 3,457 |
| 20 | 1,139 | 2,753 | 3,326 |
| 25 | 725 | 1,008 | 1,245 |
| 30 | 721 | 1,004 | 1,278 |

The most elections on one shard: 1

## 299,920 a second for 70 s, from 1799619477

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 43 | 47 | 58 | 175 | 208 | 388 |
| sealing | 312 | 312 | 342 | 738 | 738 | 888 |
| proving | 298 | 342 | 388 | 888 | 1,062 | 1,312 |
| verifying | 24 | 26 | 28 | 155 | 312 | 812 |
| storing | 1 | 1 | 1 | 432 | 888 | 1,138 |
| anchoring | 135 | 155 | 175 | 492 | 888 | 2,550 |
| sending | 1 | 1 | 1 | 1 | 10 | 37 |
| crediting | 45 | 49 | 62 | 175 | 195 | 388 |
| caller's credit | 1,124 | 1,187 | 1,247 | 2,544 | 2,974 | 3,570 |
| balance read | 162 | 189 | 230 | 1,025 | 1,223 | 1,464 |
| status check | 158 | 187 | 228 | 1,125 | 1,233 | 1,470 |
| statement page | 380 | 441 | 520 | 2,049 | 2,488 | 3,019 |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 1,075 | 1,125 | 1,175 | 3,650 | 3,950 | 4,250 |
| call createTransfer 504 | never | never | never | never | never | never |
| call getAccount 200 | 122 | 152 | 182 | 875 | 925 | 975 |
| call getAccount 429 | 36 | 98 | 182 | 98 | 242 | 488 |
| call getAccount 503 | never | never | never | never | never | never |
| call getKey 200 | 122 | 138 | 168 | 875 | 925 | 1,025 |
| call getKey 404 | 388 | 438 | 575 | 1,125 | 1,375 | 1,875 |
| call getKey 429 | 40 | 168 | 182 | 462 | 488 | 575 |
| call getKey 503 | never | never | never | never | never | never |
| call getStatement 200 | 338 | 388 | 438 | 1,825 | 1,975 | 3,650 |
| call getStatement 429 | 575 | 1,625 | 1,725 | 1,975 | 4,550 | 4,850 |
| call getStatement 503 | never | never | never | never | never | never |
| call metrics 200 | 2 | 2 | 2 | 5 | 5 | 5 |
| stage batch answer | 89 | 102 | 116 | 538 | 662 | 738 |
| stage batch held | 9 | 15 | 16 | 46 | 46 | 48 |
| stage batch member | 34 | 40 | 42 | 97 | 158 | 158 |
| stage batch tick | 1 | 1 | 1 | 190 | 275 | 410 |
| stage batch wire | 24 | 34 | 60 | 310 | 490 | 638 |
| stage credit answer | 60 | 83 | 85 | 350 | 390 | 470 |
| stage credit held | 5 | 21 | 21 | 40 | 44 | 44 |
| stage credit member | 1 | 1 | 1 | 14 | 23 | 25 |
| stage credit wire | 23 | 31 | 54 | 205 | 310 | 410 |
| stage finality answer | 738 | 812 | 812 | 1,725 | 1,825 | 1,925 |
| stage finality held | 14 | 16 | 16 | 44 | 44 | 46 |
| stage finality member | 150 | 190 | 194 | 295 | 295 | 295 |
| stage finality wire | 25 | 35 | 67 | 370 | 490 | 612 |
| stage lookup answer | 71 | 87 | 102 | 450 | 470 | 588 |
| stage lookup held | 16 | 17 | 18 | 46 | 46 | 48 |
| stage lookup member | 1 | 1 | 1 | 18 | 20 | 20 |
| stage lookup tick | 22 | 23 | 24 | 73 | 77 | 77 |
| stage lookup wire | 26 | 34 | 65 | 490 | 788 | 838 |
| stage ranges held | 1 | 1 | 1 | 6 | 7 | 7 |
| stage ranges member | 29 | 35 | 35 | 194 | 235 | 235 |
| stage ranges wire | 18 | 29 | 56 | 285 | 588 | 612 |
| stage read answer | 97 | 116 | 134 | 688 | 712 | 762 |
| stage read held | 1 | 1 | 1 | 4 | 4 | 4 |
| stage read member | 30 | 40 | 40 | 275 | 285 | 295 |
| stage read tick | 18 | 19 | 19 | 65 | 73 | 75 |
| stage read wire | 22 | 31 | 63 | 450 | 712 | 738 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (32) | 0% | 9% | 4% | 18% | 0% | 20% | 49% | 23% | 50% | 81 | 9.0 |
| main (5) | 0% | 7% | 4% | 16% | 1% | 6% | 65% | 45% | 23% | 8 | 0.5 |
| shard (160) | 18% | 4% | 7% | 10% | 1% | 14% | 47% | 19% | 57% | 1022 | 17.5 |
| store (10) | 0% | 13% | 7% | 14% | 0% | 14% | 52% | 28% | 33% | 33 | 3.0 |
| teller (32) | 0% | 18% | 5% | 17% | 0% | 13% | 47% | 26% | 35% | 197 | 14.6 |
| verifier (13) | 0% | 8% | 2% | 10% | 0% | 7% | 73% | 60% | 20% | 17 | 0.6 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 638.9 | 1.57 |
| shard: core | 164.7 | 0.30 |
| shard: tellers | 68.0 | 0.15 |
| shard: seal | 22.1 | 0.04 |
| shard: keys | 20.8 | 0.04 |
| main: core | 3.8 | 0.27 |
| main: objects | 1.1 | 0.09 |
| main: spool | 0.7 | 0.06 |
| main: peers | 0.6 | 0.08 |
| main: log | 0.4 | 0.03 |
| main: offload | 0.3 | 0.02 |
| teller: door | 137.2 | 2.01 |
| teller: loop | 31.0 | 0.42 |
| teller: links | 26.2 | 0.32 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 45 | 3,570 | anchoring 888 | 21 41 27 1 11 | 51 39 27 37 56 | 1 | 20 |
| 15 | 3,426 | anchoring 888 | 2 31 42 1 45 | 66 46 19 36 27 | 3 | 9 |
| 43 | 3,205 | anchoring 688 | 18 3 5 16 57 | 59 71 34 33 20 | 2 | 8 |
| 28 | 3,170 | anchoring 938 | 5 21 29 27 7 | 67 51 27 27 53 | 3 | 10 |
| 62 | 3,076 | storing 638 | 41 2 1 42 53 | 39 66 37 19 23 | 2 | 10 |
| 17 | 3,033 | verifying 312 | 11 27 15 11 36 | 63 52 32 30 32 | 3 | 15 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 922 | 1,524 | 3,064 |
| 5 | 1,606 | 3,523 | 6,914 |
| 10 | 1,442 | 2,212 | 3,949 |
| 15 | 1,442 | 2,277 | 3,391 |
| 20 | 1,393 | 1,933 | 2,998 |
| 25 | 1,270 | 2,056 | 3,080 |
| 30 | 963 | 1,376 | 1,982 |
| 35 | 946 | 1,540 | 2,916 |
| 40 | 1,335 | 2,834 | 9,699 |
| 45 | 1,171 | 2,572 | 8,913 |
| 50 | 1,155 | 2,556 | 8,716 |
| 55 | 1,130 | 2,343 | 7,012 |
| 60 | 926 | 1,286 | 1,835 |
| 65 | 905 | 1,245 | 1,581 |

The most elections on one shard: 3

## 1,000,389 a second for 20 s, from 1799619575

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 30 | 35 | 41 | 49 | 88 | 98 |
| sealing | 282 | 298 | 312 | 712 | 712 | 738 |
| proving | 282 | 298 | 312 | 638 | 1,138 | 1,138 |
| verifying | 45 | 47 | 58 | 282 | 328 | 638 |
| storing | 1 | 1 | 1 | 78 | 175 | 282 |
| anchoring | 78 | 92 | 135 | 195 | 282 | 432 |
| sending | 1 | 1 | 1 | 1 | 17 | 78 |
| crediting | 31 | 35 | 41 | 68 | 92 | 98 |
| caller's credit | 955 | 999 | 1,106 | 1,336 | 1,454 | 1,626 |
| balance read | 109 | 128 | 164 | 276 | 323 | 399 |
| status check | 104 | 121 | 158 | 250 | 302 | 373 |
| statement page | 233 | 284 | 385 | 553 | 684 | 810 |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 875 | 925 | 1,025 | 1,475 | 1,475 | 1,775 |
| call getAccount 200 | 82 | 108 | 168 | 242 | 438 | 488 |
| call getAccount 429 | 182 | 228 | 242 | 438 | 488 | 488 |
| call getKey 200 | 82 | 98 | 152 | 242 | 362 | 462 |
| call getKey 404 | 168 | 168 | 168 | 242 | 242 | 242 |
| call getKey 429 | 182 | 242 | 242 | 362 | 488 | 488 |
| call getStatement 200 | 212 | 242 | 338 | 875 | 925 | 975 |
| call getStatement 429 | 168 | 212 | 212 | 242 | 488 | 488 |
| call metrics 200 | 2 | 2 | 2 | 5 | 5 | 5 |
| stage batch answer | 73 | 81 | 102 | 128 | 152 | 470 |
| stage batch held | 12 | 17 | 18 | 44 | 44 | 46 |
| stage batch member | 32 | 32 | 32 | 65 | 65 | 67 |
| stage batch tick | 1 | 1 | 1 | 33 | 38 | 77 |
| stage batch wire | 25 | 31 | 56 | 60 | 89 | 350 |
| stage credit answer | 48 | 50 | 54 | 116 | 126 | 275 |
| stage credit held | 1 | 18 | 19 | 34 | 37 | 38 |
| stage credit member | 1 | 1 | 1 | 9 | 9 | 10 |
| stage credit wire | 24 | 30 | 54 | 54 | 83 | 285 |
| stage finality answer | 712 | 712 | 738 | 1,162 | 1,188 | 1,238 |
| stage finality held | 14 | 15 | 15 | 40 | 40 | 40 |
| stage finality member | 194 | 205 | 205 | 295 | 295 | 295 |
| stage finality wire | 25 | 34 | 63 | 58 | 83 | 370 |
| stage lookup answer | 46 | 56 | 79 | 93 | 122 | 450 |
| stage lookup held | 20 | 21 | 21 | 39 | 39 | 39 |
| stage lookup member | 1 | 1 | 1 | 11 | 12 | 14 |
| stage lookup tick | 21 | 21 | 22 | 58 | 60 | 63 |
| stage lookup wire | 21 | 31 | 54 | 63 | 89 | 390 |
| stage ranges held | 1 | 1 | 1 | 5 | 6 | 6 |
| stage ranges member | 25 | 25 | 25 | 58 | 63 | 69 |
| stage ranges wire | 15 | 25 | 48 | 46 | 77 | 295 |
| stage read answer | 50 | 67 | 93 | 158 | 205 | 490 |
| stage read held | 1 | 1 | 1 | 3 | 4 | 4 |
| stage read member | 25 | 26 | 26 | 65 | 67 | 77 |
| stage read tick | 17 | 17 | 18 | 52 | 54 | 56 |
| stage read wire | 16 | 27 | 50 | 54 | 79 | 350 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (32) | 0% | 20% | 5% | 19% | 0% | 11% | 44% | 17% | 50% | 48 | 2.8 |
| main (5) | 0% | 8% | 5% | 21% | 1% | 4% | 60% | 51% | 11% | 3 | 0.2 |
| shard (160) | 17% | 9% | 8% | 11% | 1% | 10% | 45% | 18% | 60% | 363 | 7.6 |
| store (10) | 0% | 14% | 9% | 22% | 0% | 9% | 46% | 29% | 20% | 12 | 1.8 |
| teller (32) | 0% | 36% | 5% | 19% | 0% | 9% | 31% | 19% | 46% | 105 | 5.1 |
| verifier (13) | 0% | 17% | 3% | 17% | 0% | 7% | 56% | 45% | 31% | 10 | 0.3 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 189.8 | 1.43 |
| shard: core | 61.8 | 0.39 |
| shard: tellers | 24.4 | 0.18 |
| shard: keys | 12.2 | 0.08 |
| shard: archive | 12.0 | 0.08 |
| shard: check | 8.7 | 0.06 |
| shard: query | 8.1 | 0.10 |
| main: core | 1.2 | 0.30 |
| main: objects | 0.4 | 0.10 |
| main: spool | 0.3 | 0.09 |
| main: peers | 0.2 | 0.07 |
| main: log | 0.2 | 0.04 |
| main: offload | 0.1 | 0.03 |
| teller: door | 76.7 | 2.93 |
| teller: loop | 16.9 | 0.64 |
| teller: links | 10.2 | 0.42 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 59 | 1,626 | verifying 638 | 2 1 3 1 4 | 42 49 44 48 73 | 0 | 21 |
| 45 | 1,581 | anchoring 312 | 36 30 3 8 11 | 29 29 37 35 65 | 0 | 26 |
| 18 | 1,530 | verifying 638 | 28 0 9 3 1 | 29 48 39 44 82 | 1 | 20 |
| 41 | 1,518 | verifying 638 | 14 13 10 6 5 | 35 39 36 41 70 | 0 | 9 |
| 42 | 1,482 | storing 175 | 44 2 19 3 41 | 25 42 32 44 31 | 0 | 9 |
| 55 | 1,469 | proving 938 | 55 19 1 21 3 | 23 30 37 32 58 | 0 | 9 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 1,012 | 1,434 | 2,228 |
| 5 | 967 | 1,360 | 2,114 |
| 10 | 950 | 1,343 | 1,991 |
| 15 | 930 | 1,327 | 2,146 |

The most elections on one shard: 1

## 300,036 a second for 45 s, from 1799619635

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 33 | 35 | 37 | 58 | 92 | 98 |
| sealing | 298 | 312 | 328 | 712 | 712 | 738 |
| proving | 298 | 298 | 312 | 1,162 | 1,188 | 1,212 |
| verifying | 28 | 35 | 37 | 342 | 512 | 762 |
| storing | 1 | 1 | 1 | 31 | 98 | 145 |
| anchoring | 78 | 82 | 88 | 185 | 195 | 282 |
| sending | 0 | 1 | 1 | 1 | 1 | 18 |
| crediting | 31 | 33 | 37 | 49 | 88 | 98 |
| caller's credit | 1,426 | 2,580 | 5,706 | 6,337 | 10,617 | 16,499 |
| balance read | 637 | 1,854 | 4,948 | never | never | never |
| status check | 651 | 1,889 | 5,071 | never | never | never |
| statement page | 802 | 2,275 | 5,698 | never | never | never |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 775 | 825 | 1,025 | 1,775 | 1,875 | 1,975 |
| call getAccount 200 | 138 | 168 | 242 | 488 | 875 | 975 |
| call getAccount 429 | 182 | 212 | 228 | 725 | 925 | 925 |
| call getKey 200 | 98 | 152 | 242 | 488 | 875 | 975 |
| call getKey 404 | 212 | 362 | 438 | 825 | 1,025 | 1,425 |
| call getKey 429 | 182 | 212 | 228 | 725 | 925 | 925 |
| call getStatement 200 | 242 | 338 | 525 | 975 | 1,325 | 1,675 |
| call getStatement 429 | 182 | 212 | 228 | 725 | 925 | 925 |
| call metrics 200 | 2 | 2 | 2 | 5 | 5 | 5 |
| stage batch answer | 75 | 91 | 158 | 156 | 275 | 738 |
| stage batch held | 6 | 17 | 19 | 39 | 44 | 44 |
| stage batch member | 32 | 32 | 32 | 63 | 65 | 65 |
| stage batch tick | 1 | 1 | 1 | 21 | 25 | 54 |
| stage batch wire | 30 | 37 | 93 | 79 | 190 | 562 |
| stage credit answer | 46 | 50 | 56 | 120 | 156 | 285 |
| stage credit held | 1 | 9 | 16 | 28 | 35 | 36 |
| stage credit member | 1 | 1 | 1 | 8 | 10 | 12 |
| stage credit wire | 30 | 37 | 73 | 77 | 158 | 430 |
| stage finality answer | 712 | 712 | 738 | 1,262 | 1,312 | 1,362 |
| stage finality held | 7 | 12 | 13 | 39 | 40 | 40 |
| stage finality member | 186 | 205 | 205 | 295 | 295 | 295 |
| stage finality wire | 31 | 42 | 95 | 85 | 198 | 490 |
| stage lookup answer | 46 | 69 | 144 | 126 | 265 | 638 |
| stage lookup held | 4 | 7 | 9 | 37 | 38 | 38 |
| stage lookup member | 1 | 1 | 1 | 12 | 13 | 13 |
| stage lookup tick | 20 | 20 | 21 | 58 | 58 | 60 |
| stage lookup wire | 24 | 42 | 102 | 87 | 198 | 612 |
| stage ranges held | 1 | 1 | 1 | 4 | 6 | 6 |
| stage ranges member | 25 | 25 | 25 | 56 | 56 | 67 |
| stage ranges wire | 20 | 35 | 79 | 75 | 198 | 490 |
| stage read answer | 60 | 87 | 144 | 225 | 390 | 688 |
| stage read held | 1 | 1 | 1 | 3 | 4 | 4 |
| stage read member | 25 | 25 | 25 | 60 | 65 | 77 |
| stage read tick | 9 | 12 | 14 | 42 | 46 | 46 |
| stage read wire | 21 | 36 | 95 | 77 | 215 | 638 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (32) | 0% | 31% | 10% | 22% | 0% | 10% | 27% | 9% | 33% | 261 | 15.7 |
| main (5) | 0% | 8% | 4% | 20% | 1% | 3% | 64% | 56% | 9% | 8 | 0.6 |
| shard (160) | 17% | 7% | 8% | 11% | 1% | 10% | 47% | 23% | 55% | 1173 | 22.7 |
| store (10) | 0% | 15% | 9% | 22% | 0% | 7% | 48% | 35% | 15% | 38 | 5.3 |
| teller (32) | 0% | 38% | 8% | 20% | 0% | 10% | 23% | 15% | 44% | 394 | 21.5 |
| verifier (13) | 0% | 14% | 3% | 16% | 0% | 6% | 61% | 51% | 16% | 30 | 1.1 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 641.4 | 1.36 |
| shard: core | 189.2 | 0.33 |
| shard: tellers | 73.3 | 0.17 |
| shard: keys | 46.0 | 0.09 |
| shard: archive | 35.3 | 0.05 |
| shard: index | 28.8 | 0.05 |
| shard: seal | 28.3 | 0.05 |
| main: core | 3.8 | 0.29 |
| main: objects | 1.2 | 0.09 |
| main: spool | 0.6 | 0.06 |
| main: log | 0.6 | 0.04 |
| main: peers | 0.4 | 0.05 |
| main: offload | 0.4 | 0.03 |
| main: checker(1) | 0.2 | 0.03 |
| main: checker(0) | 0.2 | 0.02 |
| teller: door | 304.0 | 3.21 |
| teller: loop | 51.9 | 0.54 |
| teller: links | 29.3 | 0.35 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 31 | 16,499 | storing 72 | 8 11 1 20 12 | 37 42 44 39 65 | 0 | 7,324 |
| 63 | 16,417 | storing 105 | 15 15 14 3 12 | 46 41 37 44 65 | 0 | 7,324 |
| 52 | 13,574 | storing 39 | 2 6 0 7 15 | 49 42 48 48 64 | 0 | 37 |
| 20 | 13,353 | storing 39 | 2 6 2 10 15 | 50 39 47 39 64 | 0 | 37 |
| 22 | 12,132 | verifying 512 | 1 6 9 12 23 | 49 40 43 36 53 | 0 | 3,721 |
| 54 | 12,034 | acknowledging 88 | 1 1 17 15 23 | 43 38 42 38 53 | 0 | 3,721 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 860 | 1,319 | 2,212 |
| 5 | 1,434 | 10,748 | 35,914 |
| 10 | 1,827 | 11,731 | 30,409 |
| 15 | 2,097 | 9,634 | 28,312 |
| 20 | 1,802 | 9,699 | 26,345 |
| 25 | 1,679 | 9,175 | 22,675 |
| 30 | 1,573 | 10,420 | 19,399 |
| 35 | 1,352 | 9,306 | 15,139 |
| 40 | 1,139 | 5,308 | 9,765 |

The most elections on one shard: 1

## 1,999,894 a second for 12 s, from 1799619640

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 33 | 35 | 37 | 58 | 92 | 98 |
| sealing | 298 | 312 | 328 | 712 | 712 | 738 |
| proving | 298 | 298 | 312 | 1,162 | 1,188 | 1,212 |
| verifying | 28 | 35 | 37 | 342 | 512 | 762 |
| storing | 1 | 1 | 1 | 31 | 98 | 145 |
| anchoring | 78 | 82 | 88 | 185 | 195 | 282 |
| sending | 0 | 1 | 1 | 1 | 1 | 18 |
| crediting | 31 | 33 | 37 | 49 | 88 | 98 |
| caller's credit | 9,544 | 15,032 | 19,284 | 18,727 | 26,116 | 29,540 |
| balance read | never | never | never | never | never | never |
| status check | never | never | never | never | never | never |
| statement page | never | never | never | never | never | never |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 775 | 825 | 1,025 | 1,775 | 1,875 | 1,975 |
| call getAccount 200 | 138 | 168 | 242 | 488 | 875 | 975 |
| call getAccount 429 | 182 | 212 | 228 | 725 | 925 | 925 |
| call getKey 200 | 98 | 152 | 242 | 488 | 875 | 975 |
| call getKey 404 | 212 | 362 | 438 | 825 | 1,025 | 1,425 |
| call getKey 429 | 182 | 212 | 228 | 725 | 925 | 925 |
| call getStatement 200 | 242 | 338 | 525 | 975 | 1,325 | 1,675 |
| call getStatement 429 | 182 | 212 | 228 | 725 | 925 | 925 |
| call metrics 200 | 2 | 2 | 2 | 5 | 5 | 5 |
| stage batch answer | 75 | 91 | 158 | 156 | 275 | 738 |
| stage batch held | 6 | 17 | 19 | 39 | 44 | 44 |
| stage batch member | 32 | 32 | 32 | 63 | 65 | 65 |
| stage batch tick | 1 | 1 | 1 | 21 | 25 | 54 |
| stage batch wire | 30 | 37 | 93 | 79 | 190 | 562 |
| stage credit answer | 46 | 50 | 56 | 120 | 156 | 285 |
| stage credit held | 1 | 9 | 16 | 28 | 35 | 36 |
| stage credit member | 1 | 1 | 1 | 8 | 10 | 12 |
| stage credit wire | 30 | 37 | 73 | 77 | 158 | 430 |
| stage finality answer | 712 | 712 | 738 | 1,262 | 1,312 | 1,362 |
| stage finality held | 7 | 12 | 13 | 39 | 40 | 40 |
| stage finality member | 186 | 205 | 205 | 295 | 295 | 295 |
| stage finality wire | 31 | 42 | 95 | 85 | 198 | 490 |
| stage lookup answer | 46 | 69 | 144 | 126 | 265 | 638 |
| stage lookup held | 4 | 7 | 9 | 37 | 38 | 38 |
| stage lookup member | 1 | 1 | 1 | 12 | 13 | 13 |
| stage lookup tick | 20 | 20 | 21 | 58 | 58 | 60 |
| stage lookup wire | 24 | 42 | 102 | 87 | 198 | 612 |
| stage ranges held | 1 | 1 | 1 | 4 | 6 | 6 |
| stage ranges member | 25 | 25 | 25 | 56 | 56 | 67 |
| stage ranges wire | 20 | 35 | 79 | 75 | 198 | 490 |
| stage read answer | 60 | 87 | 144 | 225 | 390 | 688 |
| stage read held | 1 | 1 | 1 | 3 | 4 | 4 |
| stage read member | 25 | 25 | 25 | 60 | 65 | 77 |
| stage read tick | 9 | 12 | 14 | 42 | 46 | 46 |
| stage read wire | 21 | 36 | 95 | 77 | 215 | 638 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (32) | 0% | 46% | 16% | 20% | 0% | 11% | 8% | 2% | 35% | 59 | 2.4 |
| main (5) | 0% | 10% | 6% | 24% | 2% | 4% | 55% | 44% | 16% | 2 | 0.1 |
| shard (160) | 17% | 9% | 8% | 11% | 1% | 10% | 45% | 18% | 57% | 184 | 4.0 |
| store (10) | 0% | 15% | 10% | 25% | 0% | 9% | 42% | 25% | 22% | 6 | 1.0 |
| teller (32) | 0% | 48% | 8% | 20% | 0% | 7% | 17% | 10% | 23% | 71 | 3.3 |
| verifier (13) | 0% | 20% | 4% | 21% | 0% | 6% | 50% | 39% | 26% | 6 | 0.2 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 95.5 | 1.39 |
| shard: core | 30.4 | 0.39 |
| shard: tellers | 10.9 | 0.17 |
| shard: archive | 7.4 | 0.11 |
| shard: keys | 6.3 | 0.07 |
| shard: seal | 4.6 | 0.06 |
| shard: check | 3.8 | 0.05 |
| main: core | 0.7 | 0.33 |
| main: spool | 0.2 | 0.13 |
| main: peers | 0.2 | 0.16 |
| main: objects | 0.2 | 0.09 |
| main: log | 0.1 | 0.04 |
| main: offload | 0.1 | 0.03 |
| teller: door | 56.8 | 3.74 |
| teller: loop | 9.1 | 0.61 |
| teller: links | 4.5 | 0.35 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 52 | 29,540 | storing 39 | 1 3 0 8 17 | 50 41 46 49 62 | 0 | 25,084 |
| 20 | 29,508 | storing 39 | 2 9 2 7 17 | 41 39 46 38 62 | 0 | 25,084 |
| 36 | 29,377 | acknowledging 92 | 1 28 5 1 15 | 50 31 41 41 66 | 0 | 25,002 |
| 4 | 28,819 | proving 1,188 | 7 0 14 1 15 | 37 44 41 44 66 | 0 | 25,002 |
| 18 | 26,984 | storing 52 | 8 7 15 1 0 | 35 40 41 50 74 | 0 | 21,643 |
| 50 | 26,837 | verifying 418 | 1 1 22 15 0 | 51 42 34 38 74 | 0 | 21,643 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 1,925 | 14,090 | 25,821 |
| 5 | 10,879 | 24,379 | 31,850 |
| 10 | 15,925 | 28,443 | 31,195 |

The most elections on one shard: 1

## 5,001,004 a second for 12 s, from 1799619720

| ms | p50: half of the shards | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| acknowledging | 43 | 49 | 58 | 175 | 195 | 462 |
| sealing | 372 | 402 | 462 | 738 | 788 | 1,038 |
| proving | 432 | 478 | 612 | 4,450 | 6,125 | 8,625 |
| verifying | 372 | 492 | 862 | 4,550 | 6,375 | 7,125 |
| storing | 1 | 252 | 962 | 2,550 | 3,950 | 4,850 |
| anchoring | 312 | 358 | 612 | 2,850 | 4,550 | 6,375 |
| sending | 1 | 1 | 1 | 1 | 1 | 88 |
| crediting | 28 | 35 | 45 | 115 | 185 | 358 |
| caller's credit | 6,300 | 7,725 | 10,027 | 11,878 | 14,410 | 16,572 |
| balance read |  |  |  |  |  |  |
| status check |  |  |  |  |  |  |
| statement page |  |  |  |  |  |  |

| ms | p50: half of the tellers | 90% | last | p99: half | 90% | last |
|---|--:|--:|--:|--:|--:|--:|
| call createTransfer 200 | 72 | 242 | 1,125 | 98 | 488 | 4,850 |
| call createTransfer 429 | 2 | 2 | 2 | 5 | 5 | 5 |
| call createTransfers 200 | 5,250 | 5,250 | 5,750 | never | never | never |
| call createTransfers 429 | 4 | 7 | 42 | 88 | 228 | 875 |
| call getAccount 200 | 34 | 34 | 36 | 48 | 48 | 82 |
| call metrics 200 | 2 | 2 | 2 | 5 | 5 | 5 |
| stage batch answer | 95 | 114 | 150 | 1,162 | 1,162 | 1,188 |
| stage batch held | 1 | 1 | 1 | 3 | 7 | 8 |
| stage batch member | 44 | 46 | 46 | 988 | 988 | 1,038 |
| stage batch tick | 1 | 1 | 1 | 1,875 | 1,875 | 1,925 |
| stage batch wire | 25 | 32 | 73 | 93 | 174 | 430 |
| stage credit answer | 52 | 56 | 67 | 285 | 295 | 450 |
| stage credit held | 1 | 1 | 1 | 21 | 24 | 25 |
| stage credit member | 1 | 6 | 8 | 50 | 60 | 63 |
| stage credit wire | 21 | 25 | 27 | 77 | 126 | 275 |
| stage finality answer | 3,350 | 3,350 | 3,350 | never | never | never |
| stage finality held | 1 | 1 | 1 | 23 | 24 | 26 |
| stage finality member | 245 | 245 | 245 | 295 | 310 | 330 |
| stage finality wire | 24 | 30 | 56 | 89 | 170 | 430 |
| stage lookup answer | 35 | 46 | 97 | 138 | 235 | 470 |
| stage lookup held | 1 | 1 | 1 | 22 | 24 | 26 |
| stage lookup member | 1 | 1 | 1 | 46 | 54 | 58 |
| stage lookup tick | 1 | 1 | 1 | 39 | 42 | 44 |
| stage lookup wire | 24 | 32 | 83 | 93 | 182 | 470 |
| stage ranges held | 1 | 1 | 1 | 1 | 1 | 1 |
| stage ranges member | 28 | 28 | 28 | 162 | 174 | 190 |
| stage ranges wire | 12 | 19 | 40 | 75 | 138 | 370 |
| stage read answer | 33 | 36 | 44 | 46 | 50 | 56 |
| stage read held | 0 | 0 | 0 | 1 | 1 | 1 |
| stage read member | 22 | 25 | 27 | 54 | 67 | 73 |
| stage read tick | 0 | 1 | 1 | 1 | 3 | 6 |
| stage read wire | 4 | 6 | 15 | 67 | 69 | 73 |

| Machines | Proofs | Computing | Kernel | Other | Disk | Stolen | Idle | Least idle | Most stolen | µs a payment | Packets a payment |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| generator (32) | 0% | 5% | 1% | 6% | 0% | 4% | 84% | 49% | 34% | 2 | 0.1 |
| main (5) | 0% | 15% | 14% | 38% | 1% | 3% | 28% | 19% | 7% | 1 | 0.1 |
| shard (160) | 17% | 11% | 12% | 12% | 1% | 8% | 41% | 15% | 50% | 84 | 2.3 |
| store (10) | 0% | 15% | 11% | 27% | 0% | 7% | 40% | 24% | 22% | 3 | 0.4 |
| teller (32) | 0% | 15% | 4% | 14% | 0% | 8% | 60% | 34% | 36% | 10 | 0.8 |
| verifier (13) | 0% | 35% | 8% | 33% | 0% | 5% | 19% | 13% | 11% | 4 | 0.2 |

| Threads | µs a payment | Cores, in the busiest process |
|---|--:|--:|
| shard: prove | 36.9 | 1.39 |
| shard: core | 14.2 | 0.39 |
| shard: archive | 6.8 | 0.20 |
| shard: tellers | 3.8 | 0.21 |
| shard: peers | 2.9 | 0.20 |
| shard: seal | 2.8 | 0.13 |
| shard: keys | 1.9 | 0.05 |
| main: peers | 0.4 | 0.53 |
| main: spool | 0.3 | 0.44 |
| main: core | 0.3 | 0.26 |
| main: objects | 0.0 | 0.06 |
| teller: loop | 4.6 | 0.95 |
| teller: door | 2.7 | 0.59 |
| teller: links | 2.4 | 0.42 |

| Shard | Credit p99 | Step furthest above the median's p99 | Stolen % by seat | Idle % | Elections | Generator's lag p99 |
|---|--:|--:|--:|--:|--:|--:|
| 3 | 16,572 | storing 4,550 | 0 3 1 1 1 | 36 30 45 47 70 | 0 | 8 |
| 38 | 15,434 | storing 4,850 | 0 20 8 3 0 | 38 29 48 38 71 | 0 | 8 |
| 9 | 15,024 | verifying 6,125 | 1 9 34 2 0 | 33 35 30 38 66 | 0 | 8 |
| 21 | 15,000 | verifying 6,375 | 29 0 0 8 0 | 27 38 39 48 71 | 0 | 8 |
| 15 | 14,647 | proving 8,625 | 1 5 40 0 50 | 33 41 26 34 22 | 0 | 8 |
| 4 | 14,631 | storing 3,850 | 6 29 11 0 32 | 36 27 35 39 35 | 1 | 8 |

| From step | Credit p50 | p99 | Latest |
|---|--:|--:|--:|
| 0 | 4,227 | 10,093 | 16,581 |
| 5 | 7,668 | 14,352 | 17,695 |
| 10 | 7,504 | 11,862 | 12,648 |

The most elections on one shard: 1
