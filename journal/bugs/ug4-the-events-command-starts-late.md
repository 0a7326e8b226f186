# UG4. `kedge events --from now --follow` skipped events after a slow start

## How it showed

**Found by** an independent test of the fix of [UB1](ub1-a-follower-from-now-starts-late.md).

Its link stalled for four seconds, and it never printed 5 of 8 payments.

## Cause

It counted back to its own start only after a failed attempt.

## Fix

It also does so after one that took over a second.

## Cost

Such a start waits for every shard, as in [UG3](ug3-a-late-follower-needs-every-shard.md). A quicker one can still be up to a second late.

## Tests

`a_follower_whose_start_is_slow_misses_nothing`
