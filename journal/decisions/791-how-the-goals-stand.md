# 791. How the goals stand

These are the goals that were set after 1858dafc. A goal for speed is met only if it held in every run. [The benchmarks](../../docs/benchmarks.md) have each figure, and the entries below say what was tried.

| Goal | Result | What stands in the way |
|---|---|---|
| No known loss or wrong answer | Met, but for a reused key after a restore (RK1). The last that were fixed are [carried legs' ids](710-a-carried-leg-says-so.md), [restored keys](720-a-restored-key-has-its-decision.md), [entries in a partial restore](721-an-entry-goes-by-its-decision.md), [guessed buckets](722-a-loss-guesses-no-bucket.md), and legs that changed position in flight. | Each new check found one more, so others may be left. |
| No leak between custodians, and no token that a node can reuse | **Missed,** and narrowed | [Accounts do not name their custodian](731-customers-that-sign-for-themselves.md), and [plain HTTP callers must send their token](730-passes.md). |
| One level, versioned formats, and a roll from 1858dafc | Met | |
| CI within 15 minutes | **Missed** when cold | [Test programs side by side were no quicker](750-test-programs-side-by-side.md). |
| Every promise holds | **Missed** | [Two broke, and some were not checked](780-every-promise-once-more.md). |
| Crates of their own for history and recovery | **Missed** | Those files were being changed throughout, and were not moved. |
| 1.5 s on the worst of 64 shards, at 600,000 a second | **Missed:** 3.32 s, and 1.22 on the median shard | [Two slow generators, and leaders on machines that lose half their time](790-the-worst-shard-at-full-size.md) |
| The other loads and faults at full size | **Missed,** but for a region's return and the payments for each core that is used | [Generators that fell behind, and lossy regions](700-the-full-size-under-faults.md). No machine time was left to repeat them. |
| A quarter of the CPU at nodes, and a third at a teller | **Missed:** 0.40 and 0.54 | [Members' wake-ups](630-a-members-wake-ups.md), and [a teller's threads for HTTP](621-the-tellers-loop-and-names.md) |
| Reads within 25 ms under load | **Missed** | [Ticks and read rounds](631-what-a-read-waits-for.md) |
| 85% of capacity under overload | **Missed** behind nginx, and for signed payments | [The first seconds of a surge are admitted in full](651-a-window-of-unfinal-orders.md). |
| Credits under stolen CPU | Met for a slow leader and slow followers. **Missed** in a crowd, and once in calm. | [Small blocks gain little from preloading, and lossy regions elect too often](642-first-blocks-bundles-and-regions.md). |
| 340,000 a second in batches, within 2 s | **Missed:** 200,000 for 10 s | [Batches](650-a-batch-stays-in-its-bytes.md). TigerBeetle could not be run. |
| The other calls | Met for refunds, events and both clients. **Missed** for reads by id and payout files. | [Probes](662-probes.md), [files with many payers](664-payout-files-with-many-payers.md) |
| Entries, sub-accounts, holds that change, `max` and debts | Met | |
| Tills deleted, and search | **Missed.** Search was dropped for the main job. | [Level 4 and some dealers still need tills](680-travelling-through-a-teller.md). |
| Healing | Met | |
| 27,000 fresh seeds | **Missed** | [Processor time](740-fresh-seeds-and-old-scripts.md) |
