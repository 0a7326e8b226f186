# Growing a ledger under load

## What it gives

Four shards were offered 320,000 payments a second, and could carry 251,000. After twenty seconds they were grown to eight.
Admitting four committees took 0.2 s and moving 1,250,000 accounts 17 s. The backlog drained at up to 447,000 a second, and
from then on the credit p99 of a typical second was 1,794 ms. All 32 million payments were credited, and every balance matched.

![Four shards grow to eight under a load that they cannot carry](plots/growth.svg)

Then the grown ledger was set beside one that began with eight, on the same machines. Both have a capacity of 370,000.

| credit p99 in ms, for a minute of `peak` at | 370,000 | 400,000 | 440,000 |
|---|--:|--:|--:|
| grown from four | **1,949** | 2,034 | 2,773 |
| began with eight | **1,979** | 2,159 | |

That was at commit 8978022, with 2.5 million accounts, on 40 two-core virtual machines, and eight cores each for five main
members and four generators, or eight for the table. By the host's count the median machine used 70% of its CPU, and leaders 86 to 94%.
Each figure is one run. Two earlier growths, at 140,000 and 230,000 a second, also lost nothing, but four shards all but kept up with
those. [results/growth.jsonl](results/growth.jsonl) has the generators' reports of them all. The audits are lost, and so are the
figures for CPU. To repeat it, run [`kedge bench`](performance.md) in four parts, and
meanwhile `kedge admit` and `kedge rebalance`.

## What it costs

    kedge-lab scenario grow

Two shards become four, with a million accounts, 2,500 payments a second and proofs of one second, on one quiet
machine with 32 cores. The load's client was told nothing. These are three runs at 0eb0138. Admitting both committees took
about half a second, and moving 2,048 buckets 19 s. "The others" are payments between accounts that stay, while that went on.
The raw records of all the runs in this section are lost.

| | growing | the same load, calm | target |
|---|---|---|---|
| payments that failed, of 125,000 in each | 0 | 0 | 0 |
| wrong balances | 0 | 0 | 0 |
| a moving account's slowest acknowledgement, ms | 1,656; 1,642; 1,656 | | 4,000 |
| the others' credit wait, p99, ms | 1,564; 1,553; 1,554 | 1,546; 1,555; 1,556 | within 10% |
| the others' acknowledgement, p99, ms | **13.0**; 11.4; 11.4 | 10.4; 11.6; 13.1 | within 10% |

**The first run missed the last row.** The calm runs differ by as much among themselves. Three runs of a249855, made in turn with
these, all met it. A run before those also missed it, with 9.3 ms against 8.4. A wait of 2 ms in each wave has
[since been removed](../decisions/020-moving-buckets.md#what-a-move-costs-the-others).

![A ledger grows from two shards to four](plots/grow.svg)
