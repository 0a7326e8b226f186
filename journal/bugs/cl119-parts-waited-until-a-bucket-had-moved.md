# CL119. A stopped shard held up the other parts of a batch, unless some bucket had moved

## How it showed

**Found by** an independent tester, on real processes.

A batch had payers on three shards, and the second shard was killed. The third's order was not paid on any resend, in four calls of four. Once an unrelated bucket had moved, it was. No answer was false.

## Cause

`Route::look_for_moves` let the parts go round a silent shard only in a ledger where a bucket had moved, as if only a move could part a batch's payers.

## Fix

That condition is deleted.

## Cost

Such a batch whose first shard is down used to be refused whole. Now its other parts are paid, and the rest ends as unknown, as it already did after any move.

## Tests

`a_stopped_shard_holds_up_no_other_part_of_a_batch_though_no_bucket_has_moved` fails without the fix.

## Review

An independent tester saw the test fail without the fix, and ran the first case again on real processes. The orders on sound shards were paid in four calls of four, just as after a move.
Then 15 callers sent batches over three shards for 80 s, with no move, while 18 times a shard lost its majority by kills or pauses.
The 2,456 orders that were reported paid were each paid once, and no other was. None of the 26 whose first call was refused was paid.
