# UG4. `kedge events --from now --follow` skipped events after a slow start

## How it showed

**Found by** an independent test of the fix of [UB1](ub1-a-follower-from-now-starts-late.md).

Its link stalled for four seconds, and it never printed 5 of 8 payments.

## Cause

It counted back to its own start only after a failed attempt.

## Fix

It also did so after one that took over a second. The fix of [UG3](ug3-a-late-follower-needs-every-shard.md) replaced that: it now counts back after 250 ms.

## Cost

See UG3.

## Tests

`a_follower_whose_start_is_slow_misses_nothing`
