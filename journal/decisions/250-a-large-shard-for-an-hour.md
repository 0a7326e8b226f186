# 250. A large shard, measured for an hour

The figures for 16 million accounts at 16,000 payments a second rested on one run of 28 s.

## The hour

One shard of b3b0b9a7 took 62 million payments in 70 minutes, in runs of two minutes with pauses of some seconds, and passed an audit. Members took up the changes below in the last 28 minutes. The machine's load was 25 to 700 on 32 cores. Proofs cost 50 ms, and the log synced every 8 ms. The store was in memory, members kept 256 blocks, and full runs had 512, so a row was written three times.

| Traffic | Minutes | Bytes a payment, by `block_bio_queue` | A member's disk, GiB |
|---|--:|--:|--:|
| Zipf | 25 | 872 | up to 3.1 |
| Even | 22 | 832 | 1.5 to 3.1 |
| Keyed Zipf, in batches | 14 | 715 | 1.4 to 2.0, with no key window |
| Keyed even | 7 | not comparable | up to 4.4, with 20 million keys |

Bytes are divided by 16,000 a second, so the pauses make them too low by up to a tenth. The earlier 1,768 was a short sample that met a merge: single minutes gave 550 to 2,200.

- **Memory** was 2.2 to 2.4 GB with Zipf, and 2.66 to 2.85 in five catch-ups. It reached 3.6 GB with even traffic while the disk was starved. An audit, export and backup under even traffic then took a member from 2.7 to 3.2 GB, and it stayed above 3.0 for twenty minutes. A snapshot's copied pages are the likely cause.
- `init`, audit, export, backup and restore took 42, 73, 128, 75 and 38 MB.
- Pages of random accounts, which reach the store, had a p99 of 53 ms after 30 minutes and 26 after 68. No remote store was timed.

## Short runs on an idle machine

`scripts/large_shard.py size --seconds 10`, three runs on 32 cores without IFMA, with the changes below. They end before the larger merges, and before the sweep has gone round.

| | 625,000 accounts | 16 million |
|---|--:|--:|
| Acknowledgement p99, ms | 19 to 22 | 20 to 22 |
| A member's CPU a payment, µs | 32 to 35 | 34 to 38 |
| Bytes a payment, Zipf / even | 582-593 / 673-679 | 676-683 / 765-773 |
| Ready when killed / empty, s | | 2.7-3.6 / 6.1-7.5 |
| Peak while catching up, GB | | 2.59 to 2.69 |
| p99 of 2,000 pages a second, ms | | 34, 44 and 1,002 |

The busiest member did only 61 to 75% of those pages' work, since the client chooses members.

`reads` ran two such shards. With a balance, a status and a hundredth of a page for each payment by nonce, all three runs collapsed and the generator fell behind. The cause was not found. One run went on:

| | Credit p99, ms | Balance, status and page p99 |
|---|--:|--:|
| Keyed, calm and then with those reads | 1,103 and 1,240 | 185, 238 and 247 |
| By nonce, calm and then under a flood of readers | 1,114 and 1,197 | |

## Changes

| Change | By itself |
|---|---|
| Each round of queries copies only what the open block has gained, and `concerns` is inlined. | A page took 158 µs of the query thread, and 122 at ten times the history, against 322 and 193. That is one run each of `history` on a starved machine, and weak evidence. |
| A checkpoint's buckets are parsed on all threads. | No clear gain: 4.3, 5.0 and 4.1 s to serve, against 7.9, 7.0 and 3.6, alternately at a load of 300. Parsing was 3 s of 4, and threads were wrongly expected to remove most of it. |
| Lines are merged 64 files at a time, so by default they are written three times and not four. | About 115 bytes a payment, by computation. A full run takes over two hours, and was not measured. |

## What failed

Keyed payments stopped for the last two minutes, with no alarm, when a member's disk was emptied. Three others had by mistake run with no key window, and evicted rows that their later window needed. The empty member presumably took those runs as stored, which left one member where a lookup needs two. Evicted rows never return to a disk, so lengthening the window on a ledger with a store should do the same. That was not tried alone, and is not fixed.

## What the store replaces

Only one function was dead. Refilling, pruning and the local index are all that a ledger without a store has, and that is the default and every upgraded ledger. With a store, they still keep the window that payments need while it is down.
