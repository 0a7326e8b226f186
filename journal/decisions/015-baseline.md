# 015. The baseline

The baseline is the first commit that was shown to carry payments from shard to shard under load, on
real processes, and to do so again after a stop. Later versions are measured against it.

**Commit** `68f38c7e2a108a0f786b22e1e974222e3519208a`, tagged `baseline`.

**Machine** A quiet 32-core virtual machine: AMD EPYC, 125 GiB, ext4, Rust 1.95.0. All 25 nodes and
the load generator shared it and its disk, over loopback, so no figure here includes a network.

**Command**

    cargo build --release && scripts/acceptance.py

That starts `kedge dev` with 4 shards, 1,000,000 accounts and 1 s proofs, and sends `peak` at 5,000 a
second for 30 s, with a fresh seed. It checks the ledger, stops it with SIGINT, resumes it, and does
the same again. We ran it three times, and these are all of the runs.

## What held, in all six loads

- Every payment was credited and final. None was declined, refused or retried. 30% crossed shards.
- Every balance and nonce in `kedge export` was what the outcomes files imply, by the script's own
  sums.
- The audit passed at the newest height and at three heights in the middle of the load, where 4,276
  to 4,647 units were in flight. After resuming, the first load's three gave the same answers.
- Credit p99 was under 2 s, and so was the slowest credit. The quickest took 1,067 ms, so none came
  sooner than its proof allows.

## Figures

Waits are in milliseconds from when the payment was due. Credits are cross-shard only. The worst of
each row is in bold.

| | 1, fresh | 1, resumed | 2, fresh | 2, resumed | 3, fresh | 3, resumed |
|---|--:|--:|--:|--:|--:|--:|
| seed | 3011929212 | 1599795261 | 3185668111 | 2238576409 | 4235731780 | 68554837 |
| payments | 150,375 | 149,833 | 149,725 | 149,971 | 150,833 | 150,059 |
| acknowledged, least | 1.4 | 1.3 | 1.4 | 1.3 | 1.4 | 1.4 |
| p50 | 3.9 | 3.9 | 3.8 | 3.7 | **4.0** | 3.9 |
| p99 | **14.4** | 14.3 | 13.2 | 12.9 | 14.3 | 14.0 |
| p99.9 | 20.1 | **20.8** | 18.7 | 18.5 | 20.6 | 20.3 |
| most | **32.0** | 28.6 | 23.7 | 24.1 | 29.3 | 26.1 |
| final, least | 1,068 | 1,061 | 1,068 | 1,064 | 1,065 | 1,064 |
| p50 | 1,379 | 1,376 | 1,363 | 1,353 | **1,382** | 1,377 |
| p99 | 1,631 | 1,631 | 1,613 | 1,606 | **1,639** | 1,631 |
| p99.9 | 1,661 | 1,665 | 1,639 | 1,631 | **1,669** | 1,657 |
| most | 1,687 | 1,685 | 1,666 | 1,666 | **1,704** | 1,701 |
| credited, least | 1,075 | 1,067 | 1,070 | 1,072 | 1,072 | 1,071 |
| p50 | 1,384 | 1,379 | 1,366 | 1,355 | **1,388** | 1,379 |
| p99 | 1,634 | 1,635 | 1,617 | 1,609 | **1,644** | 1,636 |
| p99.9 | 1,664 | 1,667 | 1,640 | 1,636 | **1,673** | 1,661 |
| most | 1,685 | 1,690 | 1,668 | 1,666 | 1,702 | **1,703** |
| seconds until `ready` | **2.21** | 1.79 | 1.99 | 1.77 | 2.06 | 2.02 |
| CPU seconds, nodes | **578** | 563 | 563 | 542 | 574 | 564 |
| CPU seconds, generator | **27.0** | 26.5 | 25.9 | 24.9 | **27.0** | 26.5 |

In every load, each shard sealed 2.00 blocks a second, and a proof burned 1,000.3 to 1,000.4 ms.

The nodes' CPU time runs from start to stop, so it includes seeding, the audits and the export.
Proofs are about 240 s of it. Most of the rest is the price of quick acknowledgements: see
[006](006-acknowledging-entries-or-blocks.md).

## What this does not show

5,000 a second is a fixed rate, and not the most that the ledger can take. Nothing failed during
these runs, and the stop was a clean one.

The waits need idle cores, because provers run at low priority. While the script was being written,
on a machine with a load average near 150, two shards at 200 a second took 8 to 10 s to credit.

To time a later version against this one at other sizes and rates, run `scripts/peak.sh` in both.
