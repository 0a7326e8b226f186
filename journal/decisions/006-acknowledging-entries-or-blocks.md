# 006. Acknowledging log entries, or whole sealed blocks

## The problem

A payment may be acknowledged only when it is on three disks. A shard seals a block every half
second, because each block costs a proof. Should the block also be the unit of replication?

## The two sides

*Blocks.* Orders and credits gather in the leader's memory, and go to the followers together with the
seal. This is how most chains work. There are two rounds of replication a second for payments, and
signatures are checked in large batches.

*Entries.* Whatever has gathered in 2 ms goes into the log as a piece of the open block, and the seal
is one more entry. There are up to 500 rounds a second, and the transition function must be total,
because an acknowledged piece can never be taken back.

We built both. Entries are the [baseline](015-baseline.md), `68f38c7e2a10`. Blocks are its child,
`71e19337ad69`, which the next commit reverts. To be fair to blocks, the leader still checks and
admits orders as they arrive, still fetches receipts ahead of the seal, and sends the contents and
the seal at once, without a round trip between them. No limit was reached: neither side refused
anything. The client was not retuned, and looks for another leader after 0.3 s with no answer.

## Figures

    cargo build --release && scripts/acceptance.py

That is 4 shards, 1,000,000 accounts, 1 s proofs, and `peak` at 5,000 a second for 30 s, before and
after a resume. The two commits took turns on a quiet 32-core machine, three times each. Each cell is
the range over those six loads. Waits are in milliseconds.

| | entries | blocks |
|---|--:|--:|
| acknowledged, p50 | **3.7 to 4.0** | 265 to 267 |
| p99 | **12.9 to 14.4** | 510 to 511 |
| p99.9 | **18.5 to 20.8** | 519 to 521 |
| final, p50 | 1,353 to 1,382 | **1,342 to 1,348** |
| p99 | 1,606 to 1,639 | **1,592 to 1,597** |
| p99.9 | 1,631 to 1,669 | **1,619 to 1,625** |
| credited across shards, least | 1,067 to 1,075 | 1,482 to 1,504 |
| p50 | **1,355 to 1,388** | 1,764 to 1,769 |
| p99 | **1,609 to 1,644** | 2,011 to 2,015 |
| p99.9 | **1,636 to 1,673** | 2,020 to 2,033 |
| blocks a second, in each shard | 2.00 | 2.00 |
| CPU seconds, all nodes | 542 to 578 | **355 to 370** |
| the same, less 240 for proofs | 302 to 338 | **115 to 130** |
| seconds to resume | 1.77 to 2.02 | **1.65 to 1.80** |

Balances and audits were right on both sides. Blocks missed the goal of a credit p99 within 2 s in
all six loads.

## Why entries

An acknowledgement comes about 70 times sooner at the median. Within one shard, that is also when the
payee can spend the money.

Across shards, blocks make a payment wait for a seal twice: once at the source, and again at the
destination. The first wait and the proof leave less than half a second of the two, and the second
wait can use all of it. Here it was about 420 ms for everyone, as no credit came much before 1.5 s.
That fits shards that seal in step, having been woken by the same load, so that each receipt just
misses a seal. Four shards could be staggered to get under 2 s. With dozens, some pairs must have the
worst offset, which would give about 2.1 s. That is reasoning, and was not measured.

## What it costs

Blocks won on CPU, by a lot. Apart from proofs, entries used about 2.6 times as much: 200 s more in
each load, or nearly 7 cores. At 1,250 orders a second in each shard, a piece holds about three, so
every message, sync, wake-up and batch of signatures is shared by very few. We did not profile which
of those matters most. The number of pieces is bounded by `block.group_commit_us`, so their cost
should be spread thinner at higher rates, and that setting trades it against the wait. Neither was
measured here.

We had not expected blocks to be final sooner, since they replicate and execute everything after the
seal is decided. They were, by about 30 ms. The likely reason is that low-priority provers had more
of the machine.
