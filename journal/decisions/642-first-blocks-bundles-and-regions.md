# 642. The first block, late bundles, and failing regions

## The first block after an idle spell

At 50,000 a second, 54 of 2,815 blocks were proved whole, which is about one for each shard. In a run of 20 s that is each shard's p99. A first order counted as alone after 20 ms, and tellers sent every 32. It now waits for a sixteenth of the proof's cost, which is 63 ms. **A lone payment pays up to 43 ms for that,** on top of its whole proof of a second.

The first block is streamed too, from its own rate after 40 ms. In the simulator, with an order every 25 ms, its longest credit is 809 ms against 812 later. That the whole blocks at full size were first blocks is an inference.

## A bundle just before the seal

With four shards a bundle is a sixth of a block, and cannot be cut. One that came in the last 55 ms made the last segment 340 ms long. It now waits for the next block if the seal is nearer than 0.4 of its cost, and 60 ms. With 64 shards that is 3 ms, so the full size gains nothing.

Simulated with four shards in three regions, 160 payments a second each, and spare cores. Each figure is the mean over seeds of the worst shard's p99 in 20 s, in ms.

| The shards' seals | Before | Waiting up to 0.25 of the cost | 0.4 | Five segments instead |
|---|--:|--:|--:|--:|
| Staggered, as after a pause (4 seeds) | 981 | 950 | **927** | 955 |
| At random (8 seeds) | 1,000 | 972 | **958** | |
| All together, at 120 a second (4 seeds) | 1,104 | | **1,151** | 1,062 |

**It loses when all shards seal together,** since half of each block then comes in its last 60 ms. `kedge-lab regions --spare-cores --shards 4 --rate 160 --accounts 64 --proof-percent 102` is the first row's setting.

Under theft nothing moved the figures by more than the seeds' spread of 200 ms:

| Eight seeds | Crowd | Crowd, a region away |
|---|--:|--:|
| Before | 1,262 | 1,653 |
| Bundles wait | 1,243 | 1,679 |
| Slow provers count as slower still, by the power 1.5 | 1,278 | 1,678 |

Cutting segments 15 to 30% later lost 3 to 19 ms in calm.

## On real processes

    scripts/stolen.py --regions --shards 4 --seconds 18 --seed N CASE

Commit ec0c40e6 ran on 32 quiet cores, as a release build in 64 units, with seeds 1 to 3. `crowd+away` ran for 22 s. Each figure is the worst shard's p99 in ms, which in so short a run is its worst block. The earlier figures are from [570](570-deal-by-expected-finish.md), over 24 s, and were not taken in turn with these.

| Case | Earlier | Now | Goal |
|---|--:|--:|--:|
| `calm` | 1,035, 1,025, 1,015 | 977, **1,057**, 983 | 1,000 |
| `followers:3:66` | 1,315, 1,745, 1,392 | 1,174, 1,190, **1,591** | 1,400 |
| `crowd` | 1,579, 1,397, 1,372 | **1,598**, 1,275, **1,630** | 1,400 |
| `crowd+away` | 1,791, 1,867, 2,347 | **1,990, 1,755, 2,538** | 1,700 |
| The first second, in all twelve runs | 1,040 to 1,210 | 970 to 1,027 | |

**No row meets its goal three times of three, and the two crowded rows show no gain.** Their blocks are small, so they had little to gain from preloading. In `calm` the p99 of all shards together was 953 to 960. Its CPU a block was 1,433 to 1,436 ms, a little under four segments' 1,450. That mean includes the first and last blocks, which can have fewer segments, but the difference was not traced. Leaders that stall were not run again.

## Anchoring was not shortened

It is three round trips: the main block, its signatures, and the anchor's entry. At full size it took 88 to 92 ms when the main leader's host stole 15%, against a floor of about 70, and 135 to 222 when that stole 35 to 55%. [552](552-main-blocks-and-trials.md) lists the three ways to save a round trip, and its reasons against each still hold.

Dealing the last segment before its block is hashed was also dropped. Its prover would make the witness from the trees, which costs as much as the hash that it skips.

## Regions that fail under keyed load

    scripts/region_faults.py --shards 2 --rate 500 --seconds 30 frozen cut lossy

The leaders' region fails for 15 or 20 s, and returns. Each row is one run on a machine with a load of 80 to 150.

| Case | Build | Longest credit, s | Limit | Most elections |
|---|---|--:|--:|--:|
| `frozen` | 4a168be5 | 2.7 | 5 | 2 |
| `cut` | With preloading | 2.5 | 5 | 2 |
| `lossy` | With preloading | 7.0 | 10 | **4** |

**A lossy region still misses the limit of two elections.** One of them is the lead's return home, which leaves one for the failure. The leader steps down, and its neighbour in the same region wins, since it has the longest log. Or the far region wins, and passes the lead on. [289](289-why-bad-links-move-leads.md) has the same causes. A member that lags could wait a whole timeout longer before it campaigns. That was not built.

The script first picked a region's packets by one port. Connections share ports, so it also cut links outside the region, and showed a stall of 4.4 s that did not come back once it matched both. Its two lossy runs then had 5.4 s with 3 elections on 4a168be5, and 6.9 s with 2.
