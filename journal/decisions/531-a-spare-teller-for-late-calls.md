# 531. A spare teller for late calls

**The problem.** In the first full-size run one shard had a credit p99 of 7.04 s, and the next worst 2.60 s. Its callers were routed to one front, and a teller that is held to a fifth of its CPU gives the same picture. No change to the ledger helps a caller whose only teller is slow. Its key makes a second attempt safe, so the caller can help itself.

**What was built.** With `kedge bench --keyed --spare-teller FILE`, a payment that has waited twice the mean wait goes to a spare too, and the first answer that is no 429 or 5xx counts. At most 5% of the calls of the last 5 to 10 s are resent. A budget over the whole run would let a long calm save up a burst that doubles the load just when an overload begins. Once a call has gone to two tellers, a refusal by one no longer shows that it had no effect, so its row is `unknown` until an outcome comes.

**What it gains.** Two shards with proofs of 1 ms, one teller and one spare, 500 payments a second between shards for 14 s. The teller was stopped with SIGSTOP at second 9. One run each, on a busy machine, and every balance was right.

| The teller stops for | Credit p99 with no spare, ms | With a spare | Resent, of about 7,000 |
|---|--:|--:|--:|
| 0 s | 570 | 538 | 31 |
| 1 s | 1,380 | 1,241 | 248 |
| 3 s | 3,486 | 3,189 | 253 |

**That is little, and the budget is why.** Five per cent of 10 s is half a second of calls. A stall leaves its own length of calls late, and half a second more, since answers wait for their block. So hedging covers a stall of a few tenths of a second, or one slow teller among twenty. I had expected it to cure the routed case, and it does not.

**What would.** Send *new* calls to the spare while the teller is silent, as a balancer's health check does. That is no extra work, so it needs no budget, and hedging is then left with the calls that were open. It is not built, since the main job's callers use all tellers in turn.

It is off by default, so that a bench shows a slow teller and does not hide it.
