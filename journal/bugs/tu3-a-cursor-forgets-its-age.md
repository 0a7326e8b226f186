# TU3. A cursor from a teller with a fast clock skipped events at another

## How it showed

**Found by** an independent test of the fix of [TH3](th1-a-start-by-the-wrong-clock.md).

A reader got its cursor for `now` from a teller that had never reached the ledger. If it waited for over an hour, and that clock was as fast, another teller started it too late. And on a ledger that keeps less than an hour, another teller refused a fresh cursor as `not_kept`.

## Cause

Only the process that gave the cursor knew its age. Any other went by its wall time, less an hour, whether that hour was kept or not.

## Fix

The cursor has its age. Each teller that cannot yet serve it counts on, and gives it back renewed (`http/own_clock.rs`). So no wait at tellers skips anything, however long it is. On real processes, with a teller a day fast and clocks that were moved on by two hours, a payment was skipped before the fix and delivered after it.

If the hour before is not kept, that leeway is halved until it is. It never falls below the time for which the reader seems to have been away.

## Cost

An `EventSource` gets a `start` each time that it is turned away with such a cursor. A first read with one takes up to twelve more tries.

## What that left

A reader that stays away from every teller for longer than the leeway still skips events, if the first clock was fast by more. A teller with a true clock now, and one that was a day fast a day ago, give the same cursor. One must start now and the other a day ago. Starting both at the beginning would send all history to a reader from `now`, though every clock is right.

## How it ended

[470](../decisions/470-now-is-a-cursor.md) has since replaced all of this: a start takes a real cursor before it returns, or fails. No teller gives such a cursor any more. A saved one starts an hour before its time, and is refused if that is in the future.

## Tests

`now_is_the_same_cursor_whatever_the_tellers_clock_shows`

`cursors_that_released_tellers_gave_for_now_miss_nothing_since`
