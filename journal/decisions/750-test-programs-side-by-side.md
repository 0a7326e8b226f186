# 750. Test programs side by side

**This was built in ff3e4054, measured, and taken out again.** With nothing else on the machine, a cold CI had not ended after 18 minutes, where the old order took 17:24 on another machine. The steps with real ledgers took two to three times as long as they had there, while some thread waited for the disk 90% of the time, and the host took 9%. One frozen ledger's member stayed "filling history" for 120 s ([FH2](751-tests-that-raced.md)), which no CI in the old order had shown. The two orders were not run on one machine, so the order is suspected and not proved. The target of 15 minutes is missed.

## The problem

A cold CI took 17:24 on 32 cores, and the aim is 15 minutes. `cargo test` took 13:11 of that, since it runs one program after another. The machine was nearly idle for the last five minutes.

## Where the time goes

Each test was run in a process of its own, on a machine with a load of 300 to 600. So only the processor time means much, and an incremental build makes that somewhat higher than CI's.

| Tests | CPU-minutes | What they wait for |
|---|--:|---|
| The command line's 651 | 59 | Ledgers and their timeouts. They took 374 s in that CI. |
| The simulator's 860 | 91 | Only cores. Two tests of ageing keys take over four minutes each, on one thread. |
| All others | 10 | Most programs end with one long test, of up to 52 s. |

## Options

| Option | Verdict |
|---|---|
| nextest as the README's command | No. A fresh machine would have to install it. |
| Two `cargo test` commands with opposite filters | No. The fifty small programs would still follow one another. |
| All programs at once | No. Tests that read the clock would meet a higher load. |
| A faster profile for the simulator | No. Twelve seeds took 15.9 s of CPU in the release build and 19.9 s in the tests', and the profile is flat. |
| **`cargo xtask test`** | Chosen. |

It runs the programs that `cargo test --workspace` builds, and the examples in the documentation. Programs that may read the clock still run one at a time. Those of the packages that read none run beside them at a niceness of 12, where 32 threads weigh as much as two ordinary ones. The two ageing tests and the examples are not niced, since they have only three threads and would end last.

Two more changes fill idle cores. The tools are installed while the compilers run, which saves up to the 47 s that came before the first step. And two sweeps run at a time, so that one uses the cores that the other's last seeds leave.

No test, seed or limit was dropped, and as many ledgers run at once as before. CI should now be bound by its CPU time.

## Wrong guesses

- The first draft niced the examples too. On a busy machine they then took over eight minutes, since rustdoc runs for one crate after another.
- xtask had the profile of clippy and rustdoc. `cargo xtask test` would have waited for their lock, so it has its own.
- Without the tools before it, the refresh of git's index could fall in the same second as the checkout. `git describe` then wrote the index again, in one fresh clone of three. Cargo would have replaced `kedge` under running tests, so `.ci/run` waits first.
- `--test interop` had no effect beside `--all-targets`, so clippy had never read those tests. It now does.
