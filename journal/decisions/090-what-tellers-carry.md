# 090. What tellers carry

`scripts/keyed.py --seconds 15 CASE`, three runs each on new ledgers, on an idle AMD EPYC of 32 cores without IFMA. Nodes, tellers and the generator share 12 cores.
There are 625,000 accounts, random keys, TLS, fsync, history, and whole proofs of 1 s. Every balance was right in every run.

| Case | Target | Runs |
|---|---|---|
| `batches=200000`, two tellers | 380,000 a second, final p99 within 2 s | **Missed.** 162,000, 182,000 and 181,000 final a second. p99 5.5, 2.7 and 3.0 s. |
| `batches=280000` | | 168,000, 176,000 and 180,000 a second. p99 11 to 14 s. |
| `batches=380000` | | 150,000, 96,000 and 103,000 a second. p99 30 to 51 s. |
| `singles`: 2,000 connections, one teller on two more cores | 40,000 a second | All were acknowledged, with p99 610, 166 and 229 ms. The teller had nothing to spare: 48 to 51 µs a call, with the handshakes. |
| `one-payer`: three tellers, calls of 32, the leader and a teller killed | 50,000 a second | Each key was paid once. Final p99 1.69 s in each run. |
| `wait-keyed` against `wait-by-nonce`, alternately: two shards at 3,125 a second | credit p99 within 3% | 1,560, 1,564 and 1,561 ms, against 1,559, 1,555 and 1,555. |

**Where batches go.** At 200,000 a second the nodes took 50 to 61 µs of CPU a payment, with the proofs, and the tellers 5. Twelve cores allow 32 µs in all at the target.
In a profile of the members on another machine, the archive thread had 23%, the proofs 21% and the core thread 21%. So the gap is in the members.

**Overload fed itself.** At 380,000, callers sent 58 to 116 million transfers again, and tellers parsed each before they refused it, at about 1.2 µs. That took up to
30 µs a payment from the same cores, and halved the rate. A teller with no room for any shard now refuses a batch unparsed. The table is from before that change and [091](091-busy-payers-give-way.md), and the gain has not been measured. Delaying the refusal was passed over, since it would hold connections.
