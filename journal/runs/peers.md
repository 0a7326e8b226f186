# Beside PostgreSQL and TigerBeetle

One shard of Kedge and two peers, run in turn on the same 12 cores of a 32-core EPYC without AVX-512 IFMA, with their load
generators on those cores too. Each keeps five copies of fresh data on one shared disk, syncs, and has
625,000 accounts that are drawn by Zipf's law at 0.99.

| | target | measured |
|---|---|---|
| singly signed, against PostgreSQL 15.18 | 8 times | **missed**: 7.4 times its best of three, 38,008 a second or more against 5,023 to 5,171 |
| `bulk`, against TigerBeetle 0.17.8 | 2.5 times in every run of three | **missed**: 2.28 and 2.10 times its best, 189,985, and the other run did not keep within 2 s |

TigerBeetle's best is its best 10 s. Over a minute it did 55,542 to 70,732 a second, which Kedge
beats 5.6 times or more. We compare with its best, because five replicas that write 2 KB a transfer each to one shared
disk are probably held back by that disk, as they would not be on five machines.

## Every run

Three rounds of 60 s each. Kedge is at ae8d037 with whole proofs, and nothing else ran on the machine. Kedge's rates came from eight short trials,
and that of `bulk` was lowered by 8% after the run that did not count. The figures of each run are in
[results/peers.jsonl](results/peers.jsonl), after those of earlier rounds on a Xeon (at e7b5604, 5.6 and 1.96 times).

| began | | offered a second | done a second | p99, ms |
|---|---|---|---|---|
| 02:25 | PostgreSQL |  | 5,171 | 23 |
| 02:27 | Kedge, singly signed | 39,000 | 38,008 | 1,942 |
| 02:28 | TigerBeetle |  | 70,732; 189,166 in its best 10 s | 2,017 |
| 02:30 | Kedge, `bulk` | 443,000 | 432,555 | 1,973 |
| 02:31 | PostgreSQL |  | 5,023 | 23 |
| 02:33 | Kedge, singly signed | 39,000 | 38,223 | 1,905 |
| 02:34 | TigerBeetle |  | 55,542; 189,985 in its best 10 s | 2,193 |
| 02:36 | Kedge, `bulk` | 443,000 | 432,600 | 2,049, **does not count** |
| 02:37 | PostgreSQL |  | 5,085 | 23 |
| 02:38 | Kedge, singly signed | 39,000 | 38,223 | 1,951 |
| 02:40 | TigerBeetle |  | 68,863; 187,528 in its best 10 s | 2,004 |
| 02:41 | Kedge, `bulk` | 408,000 | 398,660 | 1,887 |

- **Kedge** is offered a fixed rate, and counts a transfer once it is *final*: proved for 1 s, verified and
  anchored. Its p99 is to that point, and its rate is taken up to the last final, so it is a little below
  what was offered. A run counts only if that p99 is within 2 s, every transfer completed, and every balance
  and nonce was right afterwards. In all of these runs the last two held. Its acknowledgements, which are what the
  peers' waits should be set against, had a p99 of 108 to 170 ms singly signed, and 156 to 352 ms in `bulk`.
- **The peers** are driven as fast as they answer, and their p99 is to the reply. PostgreSQL's balances are
  checked against its transfers afterwards. TigerBeetle's benchmark checks every reply. Its `--validate`, which reads
  everything back, crashed the benchmark with four clients, so it is not used.

```sh
cargo build --release
scripts/peers/run.py --tigerbeetle /path/to/tigerbeetle --results journal/runs/results/peers.jsonl
```

That runs three rounds of all four. `--rounds` and `--runs` choose fewer, and `--signed-rate` and `--bulk-rate` set Kedge's rates.
It needs Debian's `postgresql` package and a TigerBeetle binary.

Every run begins with 10 s of its own load that are not timed (`--warm-seconds`). TigerBeetle is fastest while its tables are small, so
the warm-up costs it its best seconds. Its line therefore also gives its best 10 s, the warm-up included, and that is the figure to beat.
Its five replicas take 11 GB of disk for each million transfers, and its run ends early rather than leave less than `--spare-gb`.

## Settings

| | chosen | also tried, for 6 to 20 s |
|---|---|---|
| PostgreSQL | Commits wait for any 2 of 4 standbys. 16 clients, one prepared call a transfer, the busier account locked last, all data in memory, no checkpoint during the run. | 8 clients: 5,532. 24 clients: 6,774. 64 clients: 6,141. |
| TigerBeetle | Its own benchmark with full batches of 8,189, 4 clients, and 4 GiB of cache a replica. | 1 client: 76,906. 4 clients: 199,672, and earlier 209,112. 8 clients: 191,923. While others used the machine, 4, 8 and 16 clients and `--replicate-star` were within 4% of each other. The most that we ever saw was 227,777, over 4 s. |
| Kedge | `kedge dev` with a checkpoint every 256 MiB of log, 3 threads for hashing, 2 for the network, and a processor to each proof. | For 12 s, singly signed at 43,000: p99 2,245 ms. `bulk` at 473,000: 3,420 ms. |

The peers' settings were chosen on the Xeon, and not tried again. The trials that had the machine to themselves just before the rounds are in [results/peers-trials.jsonl](results/peers-trials.jsonl).
The earlier trials have no raw record: PostgreSQL with 64 clients, and with the early unlocking below; and all of
TigerBeetle's but 199,672 and 191,923.

PostgreSQL is held back by its busiest account, whose lock is kept until the standbys have answered. It can
let go of the lock first and wait afterwards (`--postgres-unlock-early`, 32 clients), and then did **17,657** a second for 6 s,
on the Xeon, where Kedge beat that only 2.3 times. But other clients can then read a balance that a failover would undo, which
neither Kedge nor TigerBeetle allows.

## What each does that the others do not

| | |
|---|---|
| Kedge | Checks a signature on each transfer or batch, in every member and in two verifiers. Keeps Merkle roots, burns two cores on proofs, and runs a main shard of five more processes. Uses TLS on every link. Grows by adding shards. |
| TigerBeetle | Answers once and for all, with no later stage to wait for. Keeps accounts on disk, so they need not fit in memory. Has two-phase and linked transfers, client-chosen ids, and indexes on many fields of each transfer. |
| PostgreSQL | Any query, any schema and any transaction. Here it has no idempotency keys, and nothing that would fail over by itself. |

A statement is also much dearer in Kedge at these rates, because it reads whole blocks, where the peers index each transfer.

In `bulk` at 408,000 a second, Kedge's largest member held 1.8 GB and its disk took 58 bytes a transfer, log included. A
TigerBeetle replica's disk took about 2,000. [019](../decisions/019-indexing-blocks.md) says how `bulk` got here, and what holds it back.
