# PR6. A receipt that chases its bucket waits for a lagging shard each time

## How it showed

**Found by** the check of the promises.

[The check of 6eba485](../runs/results/promises-6eba485.txt) found B22 broken. While shard 0's proofs were dear, its slowest payments took 11.5, 16.9 and 31.5 s, by thirds of the story.
The last may not pass 25 s, or 1.25 times the longer of the others and 2 s. No answer was wrong, and every payment ended.

## Cause

Buckets move at random about once a second throughout the check. A receipt that finds its bucket gone is forwarded, and waits for a block of that shard to be anchored.
The slowest payment was a return, whose payer's bucket went to and fro. It went by shards 0, 1, 0, 2, 0 and 2, and so waited for shard 0 three times: 10, 9 and 12 s.
Each further wait takes a further move, and nothing else bounds their number.

No backlog grew. Payments that were not forwarded took at most 11.1, 15.1 and 13.4 s, and about 4 s in the last twelve seconds.

Those single waits were long too, since 4 to 7 s is usual here. Until 30 s into the story, the whole ledger was slow. Reads took a median of 12 to 21 ms, and then 4 to 5.
Credits between the two other shards took twice as long as afterwards. That suggests a shortage of CPU, on a machine whose load average was 82 on 32 cores.
**What took the CPU is not known,** since the record does not say. The nodes logged nothing but their links meanwhile.

To find the cause, the story was told twice more on the same build. Alone, it gave 8.6, 7.9 and 8.3 s.
After the two stories that come before it, it gave 8.6, 12.0 and 11.5 s. In both, the slowest payments had waited for shard 0 more than once.

A bucket and a receipt each took one proof to pass through a shard, so the receipt gained next to nothing.

## Fix

A leader refuses to hand a bucket over, as `MOVING`, until the block that adopted it is anchored. The bucket stays in use meanwhile.

So a bucket spends at least two proofs at each home, and a receipt that misses it spends one. Each wait for a shard takes about as much off the bucket's lead as it costs the receipt.
The whole chase therefore lasts about as long as that lead was, and one proof more, however many moves follow. The lead is the time from the hand-over until
a receipt that was sent to the old home arrives there. Other shards also hear of a home only from an anchored map that has it, and now there always is one.

The other idea was to hold a bucket until every receipt that follows it has arrived. Any shard may have sent one, so each move would have waited for all shards, and for ever for one that is down.

## Cost

A bucket that has just moved waits one block and proof before it can move again, and for as long as the main shard is down. A rebalance moves each bucket once, so it waits
only if it follows straight on another move. A payment can still wait for a lagging shard more than once, if that shard also sent it, or returned it.

The leader keeps this rule, and no format changes. A leader that lies can break it, but only with the operator's orders.

## Tests

Both are in the simulator's `scenarios/moves/chase.rs`.

- `a_credit_waits_no_longer_for_slow_proofs_the_more_often_its_bucket_moves`. Shard 0's proofs take 3 s, and a bucket goes to and fro between shards 0 and 1, just ahead of a payment.
  Behind 1, 5 and 11 moves, the payment took 3.3, 9.9 and 19.7 s. It now takes 3.3, 3.5 and 3.5 s.
- `a_bucket_stays_in_use_until_its_adoption_is_final_and_then_moves_though_a_shard_is_down`.

`dear_proofs` of `python -m review.promises` showed the bug only by chance. It was told twice with the fix, on four shared cores of a machine whose load average was about 190 on 32.

- **The first run failed B22,** with 13.8, 20.6 and 29.3 s. Its record shows no chase. A single wait for shard 0 took up to 20 s, in a block whose proof costs 5 s of CPU. The two slowest payments were
  returns: each waited for shard 0 once to leave it, and once more because its payer's bucket had left meanwhile, in one move. The fix does not remove that second wait, since nobody may act on a hand-over before it is anchored.
- The second passed, with 9.9, 27.4 and 23.0 s. That does not undo the first.

So the story fails whenever a shortage of CPU takes one wait past 12.5 s and such a return ends in its last third. That is now [PR12](pr12-credits-behind-starved-provers.md).

## Review

An independent review saw both tests fail without the rule, and found that the rule widened [VA45](va45-an-early-order-skipped-its-checks.md).

It read the record of the run that failed B22, and found no backlog that grew. At every fifth second of the story, shard 0 had 5 to 7 blocks that were not final, with 882 to 1,220 records, and no trend.
From a block's first record to its first credit took 11 to 20 s for those begun in the first third, 10 to 15 s in the second, and under 12 s in the last. Two such waits make the 29.3 s,
and the check counts a payment in the third in which it ends, so one that long cannot count in the first. The record does not show what each proof was given of the CPU.

With real processes under load, it moved one bucket nine times in a row, killed four rebalances and ran one to its end, and added a shard, while leaders were drained 60 times. Every move went through, and all 14,016 payments were credited.

A second review ran real processes under load, with six movers at once and 275 faults of leaders: kills, pauses, cuts, transfers and empty disks. The ledger grew from three shards to seven, and then got a retention.
All 3,327 hand-overs were adopted, and every promise that was checked held.
