# Raw records

Which file backs which published figure, and which figures have nothing behind them any more. A line of a `.jsonl` file is one run.

| file | backs | lacks |
|---|---|---|
| `one-machine-53b4e6d0.txt`, `wait-against-load.jsonl` | [the figures of journal 770](../../decisions/770-the-figures-of-this-version.md), and the plot of wait against load | audits, but for their verdicts; timelines |
| `full-target.jsonl` | the README's 200,000 and 1,000,000 a second, and the tables of [the full target](../performance.md#the-full-target) | audits; the number of accounts and machines |
| `rehearsal-2fe1068a.jsonl` | the README's 37,500 a second, and [the rehearsal in three regions](../../decisions/206-rehearsing-the-full-size.md) | the nodes' logs |
| `scaling.jsonl` | [Shards add speed](../performance.md#shards-add-speed), and its plot | the same |
| `growth.jsonl` | [What growing gives](../growth.md#what-it-gives), and its plot | the same |
| `hour.jsonl` | [An hour](../performance.md#an-hour), with its audit | the commit; bytes on disk; the count of checkpoints |
| `cpu.jsonl` | the runs without AVX-512 IFMA in [CPU a payment](../performance.md#cpu-a-payment), and the first table of [On one machine](../performance.md#on-one-machine), with audits | timelines and settings: it is a rounded extract of each record |
| `storms.jsonl` | [A storm](../overload.md#a-storm) and [floods](../overload.md#floods-from-one-token): figures copied from what the scenarios printed | audits, but for their verdicts; timelines and plots |
| `one-machine.jsonl` | the earlier runs in [On one machine](../performance.md#on-one-machine) | audits; all but the counts, waits and CPU time |
| `segments.jsonl` | [Segments](../performance.md#segments), and the README's table, with audits | the use of CPU; a commit in the three runs of 8d2f77b |
| `segments-trials.jsonl` | the trials in [journal 041](../../decisions/041-segments.md), with audits | some are of builds that were never committed as such |
| `bad-day.jsonl` | slow machines, lost zones and a power cut [on separate machines](../failover.md#on-separate-machines), with audits and each second's waits | the members' logs, from which the changes of leader were read |
| `drills.txt` | the two [drills](../failover.md#drills) that were timed: the last lines that each printed | the waits, and the audits but for their verdicts |
| `drills-46ef6e74.txt` | all the [drills](../failover.md#drills), and six scenarios, at a small size on a busy machine | the audits but for their verdicts |
| `capacity.jsonl` | [A shard's capacity](../performance.md#a-shards-capacity), and the short trials that chose its rates, with audits | the use of CPU |
| `cpu-ifma.jsonl` | the runs with AVX-512 IFMA in [CPU a payment](../performance.md#cpu-a-payment), and those with and without the pause in [journal 053](../../decisions/053-cpu-a-payment.md#the-leaders-batches), with audits | |
| `memory.jsonl` | three runs of [a member's memory](../../../docs/reference/limits.md#memory) while proofs lag, with audits: half an hour before the fix of PR1, and half an hour and 45 minutes after it | for the second, an exact commit: it was built before its fixes were rebased |
| `slow-machines.jsonl` | the first [slow leaders](../../decisions/044-slow-leaders.md) and lost zones on separate machines, with audits | the members' logs |
| `overload-8d2f77b.txt`, `overload-0ee71f4.txt` | [With and without segments](../overload.md#with-and-without-segments): what each scenario printed, under its command and the nodes' summed counters, which `kedge status` gave up to 15 s before its last run ended | audits, but for their verdicts; timelines and plots |
| `dear-proofs.jsonl`, `dear-transfers.jsonl` | the shares from 15 s on in [Proving lags](../overload.md#proving-lags), with audits | plots; all of the bench's report but its counts |
| `peers.jsonl` | [every run](../peers.md#every-run) beside PostgreSQL and TigerBeetle, with Kedge's audits | for ae8d037, all but the counts, waits and verdicts, and TigerBeetle's batches |
| `peers-trials.jsonl` | the later trials of [their settings](../peers.md#settings) | the earlier trials |
| `traffic.jsonl` | [Traffic between nodes](../performance.md#traffic-between-nodes), and [journal 049](../../decisions/049-the-cost-of-a-channel.md) | connections, in the runs from before that change |
| `tamper.json`, `tamper-bad-control.json` | [A million tampered blocks](../verification.md#a-million-tampered-blocks), and the run before it that failed | the commit, and the time taken |
| `simulation*.json` | the counts of the simulator's seeds | |
| `review.jsonl` | [The latest check](../fault-testing.md#the-latest-check): the summary of each ledger that `python -m testing.review` judged | the calls themselves; the trials made while the check was being widened |
| `promises-*.txt` | [Every promise](../promises.md): the verdict of each run of `python -m testing.review.promises --save`, by commit. That of a869bad is of a debug build. Those of 2860f222 and 16a3422f each hold both halves, the second first, and the former has B22 broken. That of 61dc8030 has the same order, and D64 broken. That of 6f33e459 has nothing broken, in three parts: the second half's last 18 stories, the first half, and the second half's first 15, which was added by hand after the check crashed (PR63). [That of 102eb1fb](promises-102eb1fb.txt) has both halves, the second first, and nothing broken | the calls themselves; for 6f33e459, the output of the independent storm |
| `whole-6f1112c0*.txt`, `soak-17a45b4b.txt` | [The latest verdicts](../../decisions/297-every-promise-on-one-commit.md), with the run that failed | the calls themselves, and the list of faults |
| `keyed-71e6aae3.txt`, `promises-71e6aae3.txt`, `soak-71e6aae3.txt` | [Earlier verdicts](../../decisions/257-regions-the-store-and-rebuilds-from-outside.md), with the runs that failed | the calls themselves |
| [`promises-898926de-independent.md`](promises-898926de-independent.md) | [Every promise](../promises.md): an independent tester's verdict on each, with 24 broken | its load, its checker, its aimed cases and their output |
| [`promises-849d732b-independent.md`](promises-849d732b-independent.md) | [Every promise](../promises.md): a later verdict of that kind, with 27 broken. Its "moved batch" is now LI90, which is fixed, and LI91, which is open | the same |
| `starved-provers.txt` | [PR12](../../bugs/pr12-credits-behind-starved-provers.md): four runs of one story beside busy loops, with shard 0's counters. All four broke B22 | the calls themselves |
| `review-*.txt` | [The independent check](../../../testing/review/README.md): the counts and the verdict of `python -m testing.review`, on a release build | the calls themselves |

## Lost

These figures were copied by hand from output that was not kept. They can be measured again, but not checked.

- **The audits of the runs on virtual machines,** except the hour's. The reports have the generators' fingerprint, and nothing to compare it with.
- **The twelve runs of a249855 and 0eb0138** on one machine, in which the later code missed its target, and the run of 64 shards with cheap proofs.
- **Every run in [failover.md](../failover.md) and [overload.md](../overload.md),** except those above, and those of [what growing costs](../growth.md#what-it-costs). Some have a plot.
- **Every run in [fault-testing.md](../fault-testing.md) but the latest check,** and the removal of checks in [verification.md](../verification.md#every-check-is-needed-by-a-test).
- PostgreSQL's 17,657 a second with early unlocking.
- Every figure for how busy a virtual machine was, the stages of a payment's wait, and the costs behind
  [the estimate for 1,024 shards](../performance.md#what-would-limit-1024-shards).
- Figures in passing, such as the bytes that an account takes, and those in the [journal](../..) that link to no file here.

## Keeping a record

Commit the record with the figure, and give its file a row above. Keep the runs that missed, too.

```sh
kedge-lab scenario NAME --out journal/runs/results    # adds to NAME.jsonl; move NAME.svg to journal/runs/plots
RESULTS=journal/runs/results/peak.jsonl scripts/peak.sh 8 5000000 25000 60
kedge bench ... --check --settings-from NODE/node.toml --json >> journal/runs/results/NAME.jsonl
kedge bench-merge part-*.json --audits before.json after.json --settings-from NODE/node.toml --json >> journal/runs/results/NAME.jsonl
```

Each of these records has the audit, the number of accounts and nodes, the settings and the commit, also if the check failed.
The commit is the one that `kedge --version` prints. Outside a git checkout, set `KEDGE_COMMIT` for the build, or it is `unknown`.
A record cannot see the nodes of other machines: it takes them to be of the same build, with no `--set` of their own.

The other tools of `kedge-lab` print their findings with `--json`. Those do not name the commit, so put it in the file's name.
