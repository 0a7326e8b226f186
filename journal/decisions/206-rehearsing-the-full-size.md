# 206. Rehearsing the full-size run

## The question for many machines

The full-size run can be afforded once, so its machines must be sized beforehand. One machine cannot tell what a member does on two cores of its own, with 16 million
accounts, real links with round trips of 20, 60 and 70 ms, and payments that come one at a time through two dozen tellers. **Do two cores a member carry 4,700 and 9,400
such payments a second a shard, with their reads, and how many cores do tellers and generators need?** Four shards are the fewest at which most payments cross shards.

## What the script needed

- An audit reads eight shards at a time on one machine, at about 19 s a shard. That is minutes after each run. `kedge bench-census` splits the reading over the fronts.
- A keyed run could not be checked by fingerprint, since batches take lanes' nonces. Officers' nonces are now left out.
- No command gave a teller the key of custodial trial accounts. `kedge init` now writes it.

## The first rehearsal, at 2fe1068a

Four shards of 15.6 million accounts had members of two cores. The main members had four, and three fronts in zone a had eight. All were virtual EPYC machines with IFMA, whose
network runs through a one-threaded tunnel on their own cores, and some lost a third of their time to the host. Each row is one run, and
[the records](../runs/results/rehearsal-2fe1068a.jsonl) are kept. Every balance was right. Rates are for a shard, and waits are in ms.

| Run | Tellers | Rate | Credit p99 | Worst shard | Longest | Balance read, p50 and p99 |
|---|--:|--:|--:|--:|--:|--:|
| `busy-hour`, every call to any teller | 24 | 4,700 | 2,324 | 2,527 | 2,841 | 167, 447 |
| `burst`, the same | 24 | 9,400 | 29,524 | 29,786 | 42,257 | 559, failed |
| `busy-hour`, routed by payer | 3 | 4,700 | 1,476 | 1,535 | 1,792 | 70, 171 |
| `burst`, routed | 3 | 9,400 | 1,456 | 1,715 | 1,992 | 91, 336 |
| `fault`: zone a's nodes cut off for 30 s | 3 | 4,700 | 2,800 | 2,920 | 3,548 | 124, failed |
| `hot-accounts`: 112,500 a second in all | 3 | | 2,480 to 2,920 | 2,920 | 3,150 | 88, 216 |
| `signed` | | 3,125 | 1,366 | 1,524 | 1,667 | |

- **Two cores suffice if calls are routed by payer.** Members' machines were 54% busy on average at 9,400 a second, and members peaked at 2.1 GB. A teller took about 80 µs a call.
- **With every teller talking to every shard, packets are the limit.** Each of 24 tellers has 200 payments a second for a shard, so almost nothing is batched. The fronts' tunnels were 91% busy at 4,700, and leaders' machines up to 98%.
- **The first second after an idle spell** has a p99 of 1.6 to 1.9 s in every run, against 1.2 afterwards. In runs of 25 s, that second decides the p99.
- While zone a was away, p99 stayed between 2.4 and 2.9 s. Statement pages had a p99 of 10 s in `burst`.
- A census takes 26 s for one shard, and 53 s for two at one front.

**A wrong guess.** Each front first took its census as soon as its own generator had ended and the ledger seemed at rest. In the overloaded run the other generators had only stalled, so
the parts were of different heights and the check failed. Counting again once all had ended gave the right fingerprint. The census is now a step of its own.
