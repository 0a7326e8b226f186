# 056. CI side by side

CI took 67 minutes at 9ce1192c. One mutex made the command line's 422 tests take turns, cargo ran 71 test programs in series, the steps ran in series, and three slightly different sets of features compiled the same crates three times.

## What was done

- The tests run under nextest, with no retries. A test that runs a real ledger counts as two cores.
- The command line's tests are one program, and the simulator is its own crate.
- `xtask` runs steps side by side in two stages. Work that takes every core goes first. Ledgers under a load that is set by the clock go afterwards, with cores to spare.
- Each profile is built once, and steps start programs by path.
- Tools come prebuilt where conda-forge is at hand.

No test, seed, limit or workload was changed for this. The steps' gains were not measured one by one.

## Result

One run from a fresh clone on 32 cores took 18.6 minutes and 403 CPU-minutes, while other work took several cores. It had 2,170 Rust tests, against 1,955, and new steps for the frozen ledgers, the teller's clients, keyed faults and regions.

| Part | Ends at minute |
|---|--:|
| Tools | 0.8 |
| Debug build | 4.0 |
| Rust tests | 13.1 |
| 3,600 seeds, and the release builds | 15.6 |
| Ledgers under load | 18.6 |

A later run on a quieter machine, with the change under "What is left" and a step for the package, took 16.6 minutes, and the next took 13.2. The aim was 15.

## Wrong guesses

- The plan expected 215 CPU-minutes and 13 minutes. The first stage is now bound by CPU, so more parallelism gains nothing. The simulator's scenarios are the largest cost: their times add up to 119 minutes, and the command line's to 32.
- Tests side by side were feared to be flaky. Two runs at a load average of 100 to 230 had no failure that came from timing. What did collide was ports: a test went on using a stopped ledger's block while another claimed it.

## What is left

A sixth of the scenarios' CPU went on adding up buckets for a status, which is now one pass. About a tenth of the seeds' CPU is in the system's allocator. The Python and web suites each run in series, and set the length of the last stage.
