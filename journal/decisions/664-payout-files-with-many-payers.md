# 664. A payout file with many payers

## The problem

A file's lines were sent and followed payer by payer. With thousands of payers, a line cost about nine times what it does in a batch. The goal was twice.

## The decision

All payers share one window. In a file of 1,000 lines or more, a payer's lines go as a batch from two lines up. Lines are followed together for each shard, and the first page of a payer's statement is smaller.

## What it gave

From `scripts/calls.py payouts`, on a heavily loaded machine, as multiples of a batch's CPU for each line. The smaller first page came after these runs.

| Payers, and lines of each | 1858dafc | Now, two runs |
|---|---|---|
| 1 payer | 0.8 | 1.0, 0.8 |
| 1,000 with 50 | 1.6 | 1.9, 2.0 |
| 4,999 with 10 | 8.9 | 6.2, 4.0 |

The goal is missed for the last. Its line fell from 801 µs to 410 and 283, but each payer still costs about seven calls to members. Those would have to travel together, as [probes](662-probes.md) do. The middle row fell only from 143 µs to 126 and 138, and its ratio rose because the batch became cheaper.
