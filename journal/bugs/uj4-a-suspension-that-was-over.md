# UJ4. A suspension that was over came back at a restart

## How it showed

**Found by** an independent test of the operator's tools.

A last resort was over, and the shard paid. After a later, ordinary power cut with one late machine, every member said that payments may have been lost, and named `kedge last-resort start`. Nothing was lost.

## Cause

The fix of [UE6](uc6-a-restart-forgot-the-suspension.md) keeps the operator's word in a file, and nothing ever emptied that. A member that restarts applies its log only once it has a leader, so until then it did not know that the committee had resumed.

## Fix

A member empties the file when it has applied the entry that ends the suspension. That entry has committed by then.

## Cost

One small write. A member that stops before that write still raises the alarm, until it has a leader.

## Tests

`nothing_that_the_last_resort_has_lost_is_called_final_or_lends_its_id_to_another` ends by restarting one member alone.
