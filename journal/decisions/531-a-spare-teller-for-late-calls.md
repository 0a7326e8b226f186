# 531. Callers and a slow teller

**The problem.** In the first full-size run one shard had a credit p99 of 7.04 s, and the next worst 2.60 s. Its callers were routed to one front, and a teller that is held to a fifth of its CPU gives the same picture. No change to the ledger helps a caller whose only teller is slow. Its key makes a second attempt safe, so the caller can help itself.

**What was built.** With `kedge bench --keyed --spare-teller FILE`, a payment that has waited twice the mean wait goes to a spare too, and the first answer that is no 429 or 5xx counts. At most 5% of the calls of the last 5 to 10 s are resent. A budget over the whole run would let a long calm save up a burst that doubles the load just when an overload begins. Once a call has gone to two tellers, a refusal by one no longer shows that it had no effect, so its row is `unknown` until an outcome comes.

**What it gains.** Two shards with proofs of 1 ms, one teller and one spare, 500 payments a second between shards for 14 s. The teller was stopped with SIGSTOP at second 9. One run each, on a busy machine, and every balance was right.

| The teller stops for | Credit p99 with no spare, ms | With a spare | Resent, of about 7,000 |
|---|--:|--:|--:|
| 0 s | 570 | 538 | 31 |
| 1 s | 1,380 | 1,241 | 248 |
| 3 s | 3,486 | 3,189 | 253 |

**That is little, and the budget is why.** Five per cent of 10 s is half a second of calls. A stall leaves its own length of calls late, and half a second more, since answers wait for their block. So hedging covers a stall of a few tenths of a second, or one slow teller among twenty. I had expected it to cure the routed case, and it does not.

**Avoiding a slow teller does.** In a run with 64 tellers, the worst machine had 58% of its time stolen. With calls to all tellers in turn it has 1.6% of every shard's, so it alone sets every p99. `--balance` does what a load balancer's outlier detection would. It times each teller by its reads, which wait for no block, and counts silence as a wait. One that is 1.5 times slower than the median gets one in 32 of its turns. That is no extra work, so it needs no budget, and hedging is left with the calls that were already open. Reads are hedged too, with a budget of their own.

Two shards with proofs of 1 ms, 16 tellers in turn, 3,000 payments a second with `--reads 1,1,0.01`, for 10 s. One run each. Every balance and read was right.

| One teller is | `--balance` | Credit p99, ms | Balance p99 | Status p99 | Resent, and diverted, of 90,000 calls |
|---|---|--:|--:|--:|--:|
| Like the others | No | 563 | 32 | 28 | |
| | Yes | 563 | 33 | 27 | 670, 0 |
| Stopped 58% of the time, in bursts of 100 ms | No | 696 | 190 | 175 | |
| | Yes | 566 | 37 | 30 | 1,535, 3,937 |
| Stopped once, for 3 s | No | 1,988 | 1,374 | 1,481 | |
| | Yes | 573 | 37 | 30 | 827, 1,688 |

I did not take the fewest open calls as the rule. A teller's open calls are mostly payments that wait for their blocks, so a stall of 100 ms would hardly show in them. A caller that is routed to one teller has no median to compare with, and still has only the hedge.

Both flags are off by default, so that a bench shows a slow teller and does not hide it. A figure that was taken with either must say so.
