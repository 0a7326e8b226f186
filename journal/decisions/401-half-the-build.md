# 401. Half the release build, and a shorter CI

A release build of 1858dafc took 60 to 75 CPU-minutes on the machines used here, with all cores busy. CI took 27 minutes, so most changes went in without it.

## The release build

Each step is `cargo build --release --workspace` from an empty folder, once, on a machine that had other work. The first row also built two examples.

| Step | CPU-minutes |
|---|--:|
| 1858dafc | 61 |
| No line tables, and no link-time optimisation | 38 |
| The client's futures are boxed (computed from the crates that it changed) | 32 |
| Three units of code generation | 27 |

An `async fn` is compiled again by every crate and every unit that awaits it: `Member::ask` was in the program 32 times. Boxing took `gateway` from 137 s to 57 and `teller-server` from 147 to 55, and added 34 s to `client`. What was left repeated mostly as drop glue, once for each unit, which is why fewer units help.

On quiet machines, with the builds side by side and this round's new code included:

| Build | CPU, as a share of 1858dafc's | Wall time, s | 1858dafc's wall time, s |
|---|--:|--:|--:|
| Three units | 53% | 328 | 321 |
| **One unit, and three for the two programs** | **49%** | 423 | 372 |

So the CPU time is halved, and **on 32 cores the build is no quicker,** since a few large crates follow one another. Splitting `cli` would change that. Link-time optimisation gains 1 to 5% on single payments ([402](402-what-this-round-cost.md)), and packages keep it as the profile `dist`.

## CI

- The README's command is plain `cargo test --workspace`. The three tests that need another program are a test program of their own, which CI runs too.
- The simulator's sweeps use the tests' build, which has its assertions on. That saves a second release build.
- There are no stages. Work that reads no clock is niced, and fills the cores that ledgers leave.
- Four folders of Python tests are spread over processes.
- **CI runs 2,000 seeds, where it ran 4,980.** All are now at the highest level, where 1,080 were. All 4,980 ran at that level on 3bcbfb9b and on 55397888, and none failed. The other 2,980 take 111 CPU-minutes, which would use up all the time that is left under 15 minutes.

From a fresh clone of 55397888 on 32 quiet cores, CI took 13:58 and 327 CPU-minutes, with the system's packages already installed. The steps' gains were not measured one by one.

| Part | Ends at minute |
|---|--:|
| Tools | 0.6 |
| The tests' build | 3.3 |
| Every step on real processes, and the release build | 8.7 |
| The sweeps | 9.2 |
| `cargo test`, whose programs run one after another | 13.9 |

## What failed

- With a ledger for every core beside the other steps, the machine ran out of its 32,768 process ids. Over a dozen tests failed for that, and one checker hung, probably for the same reason. Tests of the command line now take turns, and fewer steps run at once.
- Ids also wrapped within seconds, so a test waited for a stranger's thread to end. It now goes by descriptors.
- `kedge dev-grow` let go of its new ports before `kedge dev` claimed them, and another ledger took one.
- `cargo test` starts tests in the order of their names, and the two longest, of 200 s each, came last. They now come first.
- Under `cargo test`, tests share a process. A child that one test was starting held another's folder lock for a moment, which failed the second full run. A folder now unlocks itself before it closes.
- `git describe` refreshed the index in mid-build, and the program was compiled twice.
