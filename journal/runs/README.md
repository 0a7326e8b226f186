# Past runs

These reports describe the commits that they name, and are not kept up to date. [Benchmarks](../../docs/benchmarks.md) has the figures that we quote today.

| Report | Contents |
|---|---|
| [Figures of 4a168be5](figures-of-4a168be5.md) | What the benchmarks quoted for one machine at that release |
| [Figures before 53b4e6d0](figures-before-53b4e6d0.md) | What the benchmarks quoted until then, mostly of 6f1112c0 |
| [Performance](performance.md) | Up to 64 shards on separate machines, CPU and traffic for each payment, and what would limit 1,024 shards |
| [Failover](failover.md) | What each kind of failure cost in time |
| [Overload](overload.md) | Lagging proofs, hot accounts, storms and floods |
| [Growth](growth.md) | Adding shards under load |
| [Peers](peers.md) | One shard beside PostgreSQL and TigerBeetle |
| [Fault testing](fault-testing.md) | The fault runner's rules, and its runs on one machine and on many |
| [Verification](verification.md) | A million tampered blocks, and the removal of each of the verifier's checks |
| [Promises](promises.md) | How each promise was checked, and which bugs broke it |
| [Reviews of the checker](reviews-of-the-checker.md) | Second readings of the independent checker, and the bugs that were planted for it |
| [Changes before 9ce1192c](changes-before-9ce1192c.md) | The changelog of that release, with what each fix cost |
| [Raw records](results/README.md) | Which file backs which figure, which records are lost, and how to keep a new one |
