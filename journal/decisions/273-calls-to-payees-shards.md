# 273. Calls to payees' shards

## The problem

[The rehearsal](206-rehearsing-the-full-size.md) showed that packets are the limit when every teller talks to every shard, and routing calls by payer cured it on four shards. But a status check also asks the payee's shard, wherever the call was routed.
With 64 shards and 32 tellers at 300,000 a second, a teller has 146 checks a second for each shard, which is too few to share a call. A member serves about 3,800 read calls a second, and 480 under strain. This was found by arithmetic, before any run.

## The choice

A teller spaces one topic's questions to a shard by 1 ms for each shard that it has lately asked about that topic, up to 100 ms. Full questions and watches for deliveries do not wait.
Against scripted members on 64 shards, 10,000 checks in a second took 10,000 calls to payees' shards before, and take under 1,500 now. A status check waits up to 64 ms longer. Where calls are not routed, so do a key's lookup and a balance read.

| Not taken | Why |
|---|---|
| Remembering outcomes in the teller | It helps only if the check comes to the teller that paid, and so would flatter a routed benchmark. |
| A gap that follows the ledger's number of shards | It would delay the lookups of a teller that serves only two shards' payers. |

## The question for many machines

The last changes to proving and reads have run only on one machine, and a lossy region only in the simulator. The full-size run can be afforded once.
**On eight shards with real links, do a lost and a lossy region meet their limits, and can two members share a machine of four cores?** Sharing halves the number of machines.

## The second rehearsal

The build was b3b0b9a7 with this change. Four fronts of eight cores were as near to the nodes as zone a is, and no fault hit them. Calls were routed by payer. Each row is one run, and
[the records](../runs/results/rehearsal-8-shards.jsonl) are kept. One census at the end found every balance right. Rates are for a shard, and waits are in ms.

| Run | Seconds | Rate | Credit p99 | Worst shard | Longest | Balance read, p50 and p99 |
|---|--:|--:|--:|--:|--:|--:|
| Calm | 40 | 4,700 | 1,493 | 1,839 | 2,244 | 55, 147 |
| Calm | 60 | 7,000 | 1,357 | 1,462 | 1,810 | 54, 130 |
| Calm | 40 | 9,400 | 2,626 | 3,109 | 5,627 | 83, 1,107 |
| Calm | 20 | 15,600 | 16,187 | 17,285 | 23,030 | 3,285, failed |
| Zone a cut off for 30 s | 90 | 4,700 | 2,603 | 3,029 | 3,952 | 63, 372 |
| Zone a loses a fifth of its packets each way for 30 s | 85 | 4,700 | 3,895 | 5,038 | 6,246 | 71, 654 |

- Both faults kept within their limits of 5 and 10 s, and no read failed in either.
- **The fronts gave out first.** At 9,400 a shard, a teller took 2.9 cores and its generator 2.6, and at 15,600 the generators fell 14 s behind. So the full-size run gets a front for each shard.
- At 7,000, a member's prover took three quarters of a core, and all its other threads a quarter. Sharing a machine did no visible harm. Hosts took up to 27% of a machine's time over that run, and 54% in one second.
