# 770. The figures of this version

Most of [the benchmarks](../../docs/benchmarks.md) were of 6f1112c0, and several newer ones were single runs on a busy machine. So they were measured again, and [the old ones](../runs/figures-before-53b4e6d0.md) moved here. [The raw record](../runs/results/one-machine-53b4e6d0.txt) has every run in order, with its steal.

**No run gave a wrong answer or a wrong balance.** The main job is much quicker than on 1858dafc. Batches, crowded hosts and lossy regions miss their goals.

## Method

Each of three series had a virtual machine of 32 EPYC cores to itself, with no IFMA and release builds. The first ran 53b4e6d0, and its host was mostly calm. The second ran 8932f11a, and its host took up to 31%, so many of its figures are worse than a calm machine would give. The third ran d415f694, with up to 13%. 1858dafc ran under the new scripts and generator, as in [701](701-the-main-job-on-a-quiet-machine.md), except in `peak.sh`.

    scripts/cost.py --shards 4 --tellers 2 --threads 4 --seconds 10 --dev '--proof-ms 1000' \
        --run '--reads 1,1,0.01 --rate RATE --drain-seconds 14'
    scripts/keyed.py --seconds 10 batches=RATE
    scripts/peers/run.py --runs NAME --rounds 1 --seconds 12 --warm-seconds 2
    scripts/peak.sh 2 1250000 60000 11 peak --balance 1000000000
    scripts/peak.sh 1 625000 300000 11 bulk --balance 1000000000 --custodial --no-teller
    scripts/stolen.py --regions --shards 4 --seconds 30 --seed SEED CASE
    scripts/region_faults.py --seconds 30 --seed SEED CASE
    scripts/overload.py --cpu-share 0.2 --steady 1250 --burst 6250 --burst 11250 --seconds 14 --after-seconds 14
    scripts/overload.py --dev '--shards 1 --proof-segments 1' --bench '--workload bulk' --threads 4 \
        --teller-cpus 10-13 --other-cpus 0-9 --caller-cpus 16-31 --steady 130000 --burst 650000 \
        --seconds 14 --after-seconds 20
    scripts/calls.py PART
    scripts/large_shard.py size --seconds 6
    scripts/follow_events.py --seconds 10
    kedge-lab scenario NAME --seed 48

The goals for stolen CPU were set for runs of 40 s, and these took 30. The first `lossy` is of 53b4e6d0.

## Wait against load

The worst shard's credit p99 in seconds, and the p99 of a balance read in ms. "Failed" means that over 1% got no answer.

| Payments a second | Credits, 1858dafc | Credits, 53b4e6d0 | Reads, 1858dafc | Reads, 53b4e6d0 |
|--:|---|---|---|---|
| 10,000 | 1.79, 1.99, 1.59 | 1.15, 1.15, 0.94 | 131, 188, 74 | 24, 35, 25 |
| 25,000 | 1.72, 1.89, 1.58 | 0.90, 1.15, 0.90 | 334, 435, 178 | 29, 63, 28 |
| 37,600 | 2.16, 2.67, 1.65 | 1.15, 1.16, 1.03 | 540, 1287, 361 | 34, 39, 39 |
| 50,000 | 8.21, 7.88, 9.54 | 1.32, 1.18, 1.76 | Failed | 121, 72, 189 |
| 62,500 | | 1.54, 1.33, 1.90 | | Failed, 183, failed |
| 75,000 | | 2.17, 2.06, 2.28 | | Failed |

The first two runs of 1858dafc at 10,000 and at 25,000 had 4 to 7% steal. The generator fell behind at 75,000, once at 62,500, and for 1858dafc at 50,000.

Up to 37,600, the p99 over all shards is 0.87 to 1.01 s, while one shard often shows 1.15 s. In a run of 10 s, one late block is 5% of a shard's payments, so it sets that shard's p99. Which block it is was not traced.

| Batches a second | Finality p99, 1858dafc | 53b4e6d0 |
|--:|---|---|
| 100,000 | 1.75, 1.71, 1.71 | 1.71, 1.71, 1.73 |
| 200,000 | 2.61, 1.90, 1.97 | 1.92, 1.89, 1.94 |
| 260,000 | 7.19, 2.53, 4.85 | 2.27, 2.44, 2.14 |
| 300,000 | | 3.98, 6.09, 2.19 |
| 340,000 | | 7.80, 6.68, 4.96 |

**A wrong guess:** 220,000 was expected to hold for 60 s, and took 2.72 s. So no rate has been shown to hold 2 s for a minute. Within 2 s, batches gained little on 1858dafc, and the goal was 1.7 times.

TigerBeetle's server is not in Debian or conda-forge, and its packages on PyPI and npm are clients. It was not run.

## The rows of 701 again

d415f694 and 1858dafc ran in turn, with the commands of 701. CPU is in µs, and waits are p99 in ms. F and G show finality in place of the credit.

| Row | Build | Members | Tellers | Credit, worst shard | Balance | Steal, % |
|---|---|---|---|---|---|---|
| A | Old | 551, 562, 511 | 283, 285, 268 | 565, 585, 558 | 24, 46, 18.9 | 1.5, 4.5, 0.0 |
|  | New | 204, 199, 227 | 154, 149, 166 | 565, 564, 575 | 24, 25, 28 | 0.2, 0.0, 1.4 |
| B | Old | 212, 202, 195 | 161, 156, 153 | 7729, 4866, 3858 | failed, failed, failed | 8.8, 4.7, 3.6 |
|  | New | 142, 146, 136 | 98, 109, 108 | 1547, 1336, 1049 | 293, 120, 33 | 5.4, 3.5, 0.9 |
| C | New | 125, 110, 108 | 93, 79, 76 | 4559, 1458, 2216 | failed, failed, failed | 5.1, 0.0, 1.8 |
| D | Old | 617, 500, 570 | 203, 184, 197 | 10158, 4358, 7406 | failed, failed, failed | 12.7, 1.5, 5.4 |
|  | New | 296, 262, 286 | 165, 167, 177 | 650, 559, 566 | 155, 27, 32 | 5.9, 0.0, 1.4 |
| E | Old | 1773, 1210, 1458 | 344, 323, 363 | 9331, 4014, 6169 | failed, failed, failed | 4.6, 0.1, 2.0 |
|  | New | 879, 830, 866 | 219, 320, 279 | 1324, 633, 783 | 906, 132, 397 | 2.5, 0.1, 0.8 |
| F | Old | 556, 564, 590 | 194, 197, 187 | 674, 737, 651 | 61, 75, 41 | 0.0, 0.0, 0.0 |
|  | New | 191, 172, 171 | 132, 117, 119 | 559, 556, 554 | 25, 23, 21 | 0.0, 0.0, 0.0 |
| G | Old | 1907, 1737, 1612 | 1264, 1311, 1244 | 590, 622, 662 | 451, 451, 435 | 0.3, 6.1, 8.1 |
|  | New | 340, 243, 265 | 646, 509, 550 | 652, 582, 587 | 145, 28, 30 | 3.0, 0.0, 0.0 |

In A, nodes take 0.40, 0.38 and 0.48 of 1858dafc's CPU, and the teller 0.54, 0.52 and 0.62. Sixteen tellers cost members 1.78, 1.41 and 1.55 times what one does. Only D's credits meet their goal in all three runs.

These are worse than 701's for both builds, and in B to E the waits rise with the steal. The calmest run of each row is close to 701's, though A's members take 199 µs against 181 to 197, and C's reads now fail in every run. The two commits were not run in turn, so a small regression since 38c13485 is not ruled out. 1858dafc had more steal than the new build in most pairs, which flatters the ratios of waits.

## By name

Row B of 701 with `--by-name 20000`, where the teller knows every name, had credits of 1.98, 4.27 and 1.14 s on the worst shard. Steal was 4.4%, 9.6% and none. The calm run cost members 141 µs and the teller 116, with reads within 32 ms, which is as by number. In the other two, over 1% of reads failed. A first try with 200,000 names was stopped after 82 s, since the generator opens only 2,048 accounts at a time.

## What got worse

- **Acknowledgements of signed batches** took 72, 89 and 91 ms, against 62, 50 and 71 for 1858dafc. Those of `peak` took 43, 39 and 38 ms, against 40, 31 and 30, and on a large shard 30 against 21. The cause was not traced.
- **`peak` at 60,000 with 15 to 17% steal** took 12.2 s against 3.4 s, in one pair. That load nearly fills the machine.
- **A lossy region** had credits of 7.8 to 10.5 s with 3 to 5 elections. One run of 1858dafc had 5.8 s and 3. The drill `region-lossy` had 10.7 s and 3, against 8.2 s and 2 on 6f1112c0.
- Beside 6f1112c0's figures from another machine, `storm` kept 68% against 80%, and statement pages took 921 ms against 32. In a later pair, pages took 104 ms, and 1,026 on 1858dafc. `storm` was not run on 1858dafc.
- On 12 cores, 36,000 signed payments a second took 6.4 s, and 380,000 in signed batches 2.2 s, against 1.8 s each for 6f1112c0. Steal was 3.3% and 1.2%. That was no regression: with no steal, d415f694 and 1858dafc both took 1.76 and 1.82 s.
- `follow_events.py` lagged by 10 s with 19% steal, and by 2.9 s with none. It got every event.

`payout_file.py` no longer ran: `kedge pay` now refuses references that a spreadsheet could take for numbers, unless the file has a `--run`. The script now gives one.
