# PR50. The check of the promises said that money was in flight when its own copy of a feed had stopped

## How it showed

**Found by** two independent testers, on real processes.

At load averages over 400, two runs of `python -m review.promises` ended with B15 and B17 broken: "money was still in flight at the end". In both, the shards were pruning, every block was anchored,
and the check's copy of one feed had stopped.

## Cause

The books close once an audit finds nothing in flight and every feed is copied. The check gave one message if either failed, and recorded neither the audit nor why a page was not given.
A copy that pruning has overtaken can never go on. The shards keep 60 blocks, which can be 15 s.

**That this is what happened in those two runs is not shown.** Their records were not kept. In one, the copy ended at block 2745, and the shard had pruned to 2817 of 3004, which its retention allows.
In eight more runs that pruned, at load averages of up to 364, the copy stood still for up to 13 s and was never overtaken.

## Fix

Each page that is not given is recorded, and so is the last audit. Money in flight, or a feed that cannot be read, still breaks B15 and B17, each with its own message.
If the audit is clean and a feed is refused as `pruned`, the verdict says where the copy ends and what the shard keeps, and the run fails with exit 2.
Lost blocks are refused in the same way, so D17 and B19 are broken if there was no retention at the first refusal, or if the shard keeps less than its retention at the end.

## Cost

None. Such a run still judges no answers.

## Tests

None in CI. With the copying thread left out, a real ledger that pruned ended with "the run itself FAILED". When its nodes also kept 5 blocks where the record said 60, D17 and B19 were broken.

Another independent tester forced five endings on real ledgers. A clean run exited 0, and an overtaken copy 2. Money in flight, unreadable feeds, and pruning with no retention on record each exited 1.
