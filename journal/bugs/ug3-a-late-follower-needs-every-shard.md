# UG3. A late follower from now needs every shard

## How it showed

**Found by** an independent test of the fix of [UB1](ub1-a-follower-from-now-starts-late.md), with which it came. **It is open.**

While an idle shard was down, a `follow("now")` whose first page took half a second failed as unavailable.

## Cause

A late follower starts from a time, and finding a time's height asks every shard.

## Why it stays

No fix was built. Falling back to the late cursor would skip events in silence, as UB1 did, which is worse than this loud stop.

## Tests

`a_follower_that_counts_back_from_now_needs_no_idle_shard` is expected to fail.
