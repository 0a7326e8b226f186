# UN1. A follower threw its first page away, and skipped events

## How it showed

**Found by** an independent test of the fix of [UG3](ug3-a-late-follower-needs-every-shard.md), with which it came.

With no fault and 100 ms of round trip, 22 of 40 calls of `follow("now")` skipped 20 to 52 events that the first page's cursor gave.

## Cause

The clients always asked again from `now@`. That goes by when records were made, not by when they became final. So it passed over all that was acknowledged before the moment and final by the second call.

## Fix

A first page that comes within 250 ms is kept, as before. After a later one, the follower asks from `now@` too, and goes on from whichever page starts earlier. So it never starts after the teller's own `now`.

## What that left

If the first answer itself is late, a payment that was acknowledged before the moment and became final before that answer is passed over, as it was before UG3's fix. Main blocks have no times, so nothing says when an older block became final. No fix was built.

## How it ended

[470](../decisions/470-now-is-a-cursor.md) has since replaced all of this: a start takes a real cursor before it returns, or fails. The clients keep that cursor, and count nothing back.

## Tests

`a_follower_from_now_has_its_cursor_before_it_returns`

`an_awaited_follower_from_now_has_its_cursor`
