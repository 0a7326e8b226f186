# 293. Why payments collapsed under reads, and why keyed reads are late

[250](250-a-large-shard-for-an-hour.md) left both unexplained. Each row is one run of 9 s of `kedge bench --workload peak --rate 32000 --reads 1,1,0.01`, on two shards with 625,000 accounts, alone on 32 cores. Waits are p99 in ms.

## By nonce

| Run | Credited of 288,000 | Credit | Balance | Generator's cores | Nodes' cores |
|---|--:|--:|--:|--:|--:|
| As it was | 53,321 | | | 7.2 | 2.5 |
| Members' limit on reads lifted | 95,147 | | | 5.6 | 4.9 |
| No status checks | All | 1,456 | 71 | 2.1 | 14.3 |
| **Checks wait in the client** | All | 1,077 | 83 | 4.0 | 15.0 |

A status check by nonce is one or two calls of its own, and a member takes about 3,800 small reads a second. The client sent all the rest anyway, over the connection and token of its payments, and after each 300 ms asked one more member too. So the client ran out of CPU while the nodes idled.

A client now has at most 64 such questions out to a shard, which is as many as a member looks up for one token. The others wait in its own line, within their timeout. **That saves the payments, and not the checks:** at this rate over 1% still fail. Serving them needs a question about many orders at once, which was not built. Checks by key are gathered already, and a pipeline reports each payment's progress unasked.

## By key

| Run | Balance p50 | Balance | Status | Page |
|---|--:|--:|--:|--:|
| As it is | 12 | 97 | 111 | 110 |
| Members' limit on reads lifted | 12 | 116 | 126 | 134 |
| Payments wait only for their acknowledgement | 15 | 38 | 51 | 55 |

**The guess that members paced these reads was wrong.** Over half of the tail goes when payments are not answered a block at a time. A block's 8,000 answers leave at once, and reads queue behind them in a teller and a generator whose threads are 70 to 80% busy. Spreading those answers would add the same time to the credit wait, so nothing was changed. The target of 25 ms is missed even without them.
