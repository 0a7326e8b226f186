# 835. CI's steps take turns from one budget of cores

## The problem

CI failed twice for one test each. On a host that took 45% of the CPU, it reached a load average of 600 to 800, and fifteen more checks failed. It ran a step for every three cores, but a step could be a compiler with 32 jobs, 16 ledgers, or a sweep with a thread for each core. All ledgers also synced to the disk that the compilers were filling.

## The options

| Option | Verdict |
|---|---|
| Pin each step to its own cores | Not built. Nodes size their threads and choose streamed proofs by the cores that they see, so the tests would have tried another product. |
| Lock files that every harness takes turns from | Not built. It needs the same code in Rust, Python and JavaScript, and does not cover compilers or sweeps. |
| **A share of one budget for each step** | Chosen. A step's share sets its compiler's jobs, its tests' threads, its sweep's threads and its count of pytest processes. No step passes an earlier one that waits for cores. |
| **Ledgers in memory** | Chosen, where `/dev/shm` has 32 GiB free. They took under 4 GB at once. The four checks that inject faults, the tutorial and the package stay on the disk. |

Beside two more builds, testers and the bugs' scripts, a run had a load average of 30 to 100. An earlier one, beside six builds, reached 335. No test failed by chance in either. Each failure was a change that had broken a test.

## Races

- `testing/processes.py` and `common/processes.rs` signal by a descriptor, check that an id from a file is still the test's own, and wait until a kill or a pause has taken hold.
- `testing/ports.py` gives ports from a claimed block.
- [Stopping a test program for up to a second](../bugs/x25-a-test-counted-questions-about-the-roster.md) found six races that 120 runs under CPU load had not.
- [FH2](../bugs/fh2-old-blocks-never-had-their-turn.md) was in the product.
- `cargo xtask repeat` repeats steps beside a CPU load. It has had only its unit test and short runs.

## What is left

- The sleeps of `former_homes.rs`, `tellers.rs`, `rebuilding.rs`, `edges.rs` and the intruders still stand for events.
- The gateway's tests still have real deadlines of 2 s. A paused clock needs sockets in memory, and the client and gateway name `TcpListener` and `std::time::Instant` throughout.
- `testing/review` still signals by id, and takes its tellers' ports by probing. No lint forbids a bare signal.
- `deposits_flood_no_link_after_the_main_shard_has_stalled` is deterministic, but near its bound: other dice give 4.2 s against 4.

## Wrong guesses

- The failed test of a search was put down to the newer code. It was the test's own count.
- With niced builds beside it, a sweep at a niceness of 19 got almost no CPU. The budget holds only if nothing else runs.
