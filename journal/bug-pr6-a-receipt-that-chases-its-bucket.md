# PR6. A receipt that chases its bucket waits for a lagging shard each time

**This bug is open.**

## How it showed

[The check of 6eba485](../docs/results/promises-6eba485.txt) found B22 broken. While shard 0's proofs were dear, its slowest payments took 11.5, 16.9 and 31.5 s, by thirds of the story.
The last may not pass 25 s, or 1.25 times the longer of the others and 2 s. No answer was wrong, and every payment ended.

## Cause

Buckets move at random about once a second throughout the check. A receipt that finds its bucket gone is forwarded, and waits for a block of that shard to be anchored.
The slowest payment was a return, whose payer's bucket went to and fro. It went by shards 0, 1, 0, 2, 0 and 2, and so waited for shard 0 three times: 10, 9 and 12 s.
Each further wait takes a further move, and nothing else bounds their number.

No backlog grew. Payments that were not forwarded took at most 11.1, 15.1 and 13.4 s, and about 4 s in the last twelve seconds.

Those single waits were long too, since 4 to 7 s is usual here. Until 30 s into the story, the whole ledger was slow. Reads took a median of 12 to 21 ms, and then 4 to 5.
Credits between the two other shards took twice as long as afterwards. That suggests a shortage of CPU, on a machine whose load average was 82 on 32 cores.
**What took the CPU is not known,** since the record does not say. The nodes logged nothing but their links meanwhile.

## What was tried

Nothing was built, and the story and its limit are unchanged. To find the cause, it was told twice more on the same build. Alone, it gave 8.6, 7.9 and 8.3 s.
After the two stories that come before it, it gave 8.6, 12.0 and 11.5 s. In both, the slowest payments had waited for shard 0 more than once. These runs do not undo the failure.

A fix could hold back a bucket's next move until the receipts that follow it have arrived.

## Cost

Time only, and only if a bucket is moved again while payments are still following it.

## Tests

`a_credit_waits_no_longer_for_slow_proofs_the_more_often_its_bucket_moves`, in the simulator's `scenarios/moves/chase.rs`, is expected to fail.
Shard 0's proofs take 3 s, and a bucket goes to and fro between shards 0 and 1, just ahead of a payment. Behind 1, 5 and 11 moves, the payment takes 3.3, 9.9 and 19.7 s.
The last may not pass 1.25 times the longer of the others and 2 s. With a single move each time, it passes. On 24 seeds, the figures were the same to 0.1 s.

In this script each move uses up a little of the bucket's lead, so it shows growth over these moves, and not a chase without end. With a lead of 1 s in place of 2.5 s, the payment caught up after seven moves.

`dear_proofs` of `python -m review.promises` shows the bug only by chance.
