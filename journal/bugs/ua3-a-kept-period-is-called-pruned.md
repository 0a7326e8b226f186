# UA3. Newest first, a period that was kept was refused as pruned

## How it showed

**Found by** an independent check of the promises.

An account moved to a busy shard, which then pruned its arrival. A period from before the move got 200 oldest first, and 409 newest first.

## Cause

The read began at the present home, which no longer knew that its stay began after the period.

## Fix

After such a refusal, the earlier home is asked whether the period ended before the account left. If so, the read begins there. Always beginning there would silently drop the pruned lines of a longer period.

## Cost

Such a refusal takes one more read, and needs the earlier home.

## Tests

`a_pruned_stay_refuses_only_a_period_that_may_reach_into_it`
