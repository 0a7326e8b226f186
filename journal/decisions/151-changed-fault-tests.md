# 151. The fault tests that changed since 9ce1192c

A reviewer who wrote none of these changes read the hunks of test code that remove or alter a line between 9ce1192c and 6820112f, and the small insertions into old tests. 28 Rust test names had vanished, and no Python one. Deleted files were compared with their successors by test name. A verdict is from reading, unless it gives a figure.

## Weakened

| Test | What changed | Now |
|---|---|---|
| `a_bucket_that_does_not_fit_half_of_the_reserve…` | 840cb343 lowered the limit from 512 KiB to 114 KiB, and kept 512 only with checkpoints off. Both new forms still fail if the reserve is ignored. | **Restored.** At ten latencies the first form leaves at least 772,885 bytes. It [once depended on the dice](../bugs/pr18-the-only-member-with-room-is-cut-off.md), and the code ensures only the lower figure. |
| `what_stays_resident_after_a_burst…` | It sleeps 5 s and calls `mimalloc::collect`, which no node did at 6820112f. | **It hid a regression.** After 200,000 payments and 30 idle seconds, members held 175 to 197 MiB. With the old purge delay of 0 they held 44 to 53. That is `RssAnon` in one run each of a debug build. |
| Every test that prunes | They set `block.key_window_hours=0`, so none pruned with keys on, as every real ledger will. | **A test is added,** `pruning_stops_at_the_key_window…`. No storm has pruning and keys together. |
| The frozen ledger with a hole | It passed over a new gap in any statement or feed of either shard. | **Narrowed** to shard 0's statements that cross the hole, which are 8 of those 33 questions. Every line is still compared. |

## As strict as before

| Group | Limit, timing, workload or seed | Why it holds |
|---|---|---|
| `wire/tests/limits.rs` | The bound on an operation is now a sum of encoded lengths, after the old formula failed. The 96 MiB stays. | The old bound was the size in memory of one record, and a keyed operation has two. The new one is listed by hand, so a new kind of step must be added to it. |
| `a_backup_removes_the_draft…` | `--at 0` | The stopped shard only holds two backups halfway. The kill and the assertions are the same, and a plain backup with a stopped shard has its own test. |
| Repeats with no salt expect exit 9 | None | They still check that one payment is made, and the tests of a replay use a salt. CL53's expected failure now passes. |
| Phrases of the restore guide became anchors | None | Each anchor stands at its rule today. A rewording that reverses a rule would no longer fail a test. |
| `excuse_silent_ms` | Its default fell. Eight tests set the old minute. The simulator's stories check 5 s and 10 s, where they checked 57 s and 62 s. | They bracket the default within 5 s, as before. |
| A leader that holds up a bucket; drained provers | One expects exactly one move, where it expected none. The other cuts off five members, where it cut off one. | The old demands were the bugs LI70 and PR48, whose tests demanded the opposite and now pass. |
| A halted leader; a member that sits out | Moved to unit tests of the policy | They cover the same rules. The lost first try is no longer played against a whole committee. |
| Lying provers, invented accounts, forged checkpoints, `a_zone_returns` | Stronger lies, and a larger state | The old faults would no longer reach the code under test. |
| Expected failures | `should_panic` and one `xfail` are gone | Stricter. |
| Holes and retention | The operator signs. One story waits 3 s more for a refill, because health no longer waits for it. | That story now also checks the refusal before the signature. |
| The index: 10 tests of the store, 6 of rows, sweeps and visits, and 2 of panics | Deleted with fjall | Runs have tests of flipped bits, misplaced bytes, power loss, failed syncs, expiry and a plain model. The oracle checks past balances. Nothing now rebuilds the index in the middle of a query about a move. |
| Two tests of salts from before 9ce1192c | Deleted with that code | The changelog has the upgrade step. |
| CI | The same seed ranges and chaos seed, and no retries | Changes to the protocol shift what each seed plays, so a named seed may no longer tell its first story. |
