# K54. A drill called late balances wrong

**The elections over congested links remain.**

## How it showed

**Found by** [a starved run of `regions-congested`](../decisions/289-why-bad-links-move-leads.md), which printed "1418 WRONG BALANCES; NOT ALL ANCHORED".

## Cause

The drill compared every acknowledged payment with the newest cut, even if it had given up waiting for the last blocks to be anchored.

## Fix

Such a run still fails. It now waits up to 300 s more for a cut with every block, and compares every account again. Only those that still differ are called wrong.

## Tests

The drill was run twice on real processes.

| Run | Result |
|---|---|
| Two shards, 3,000 payments a second, 30 s of congestion | Terms rose by 22. All 120,174 payments were credited, and every balance was exact. |
| One shard, kept from anchoring in time by `--set block.interval_ms=110000` | 488 balances differed at the cut that the drill used to take, and none once the last block was anchored. |

So an unanchored end alone gives that message, with no money wrong. The first run's own ledger is gone, and cannot be checked.
