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
