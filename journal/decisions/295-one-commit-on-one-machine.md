# 295. One commit on one machine

68f38c7, 9ce1192c, 6f1112c0 and PostgreSQL took turns for three rounds, alone on 32 virtual EPYC cores without IFMA. A second such machine ran the rest of 6f1112c0 once each. No quiet processor with IFMA was to be had. [The raw figures](../runs/results/one-machine-6f1112c0.txt) have every run.

| Aim | Target | Measured |
|---|---|---|
| `bulk`, CPU against 9ce1192c | 0.3 | **Missed:** 0.69 to 0.76 |
| `bulk`, one shard within 2 s | 1,000,000 a second | **Missed:** 500,000 in two runs of three, and 650,000 in none |
| `peak`, CPU | 0.5 | **Missed:** 0.76 to 0.79 |
| `peak`, two shards within 2 s | Twice 9ce1192c | **Not shown:** 85,000, the most that was tried. 9ce1192c carried 60,000, and not 85,000. |
| `peak` at 12,500: CPU; acknowledgement; credit | 0.5; 10 ms; 920 ms | **Missed:** 0.89 to 0.94; 19 ms; 940 to 949 ms |
| A balance read | 30 µs | **Missed:** 90 to 319 |
| Singly signed, against PostgreSQL | 15 times | **Missed:** 6.6 to 7.1 |
| Batches by key, on 12 cores | 380,000 a second | **Missed:** 220,000 |
| One payment a call | 40,000 a second | Carried in three runs of three, with a p99 of 87 to 126 ms. [It depends on the host.](292-single-calls-did-not-regress.md) |
| Reads beside keyed payments: p99; credit p99 | 25 ms; 5% more | **Missed:** 53 to 66 ms; 2.9% more |
| The same by nonce | | **Missed:** 261 ms to 45 s; 30% more |
| A lossy region | 10 s; 2 elections | 8.2 s; 2. A trial of 5 s on an earlier build had 3, and [other runs](289-why-bad-links-move-leads.md) miss both. |
| Congested links | 2 elections | **Missed:** 8 |

The rates on 12 cores were set 5 to 8% below those of [256](256-the-last-figures-on-one-machine.md), which only just stayed within 2 s, since these runs are twice as long. No higher rate was tried, so they show no loss.

## What failed

- **There is still no fair comparison with TigerBeetle.** Its server could be had only on a shared machine with IFMA, at a load of 110 to 160. Twelve cores were set aside, but the disk was shared, and it was not checked that they stayed free. Its best 10 s were 108,095, 93,355 and 130,535 a second, against [190,000 on a quiet machine](../runs/peers.md). Kedge was offered its quiet rates there. Five of its six runs had not ended after 47 to 60 s and were stopped, for a reason that was not traced. The sixth, of `bulk`, made 161,809 a second with a p99 of 20 s.
- **The upgrade was not timed,** since the old build had not been built on the second machine.
- Only the end of each output was kept. That cut off the import's first run, and the comparison of a large shard with a small one.
- For lack of time, these were not run: 500 million keys, a long run of a large shard, a timed roll, a rebuild, reading past events, and the drills `machine-death`, `leader-delay`, `prover-cpu` and `verifier-cpu`.
