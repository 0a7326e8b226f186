# TU3. A cursor from a teller with a fast clock skipped events at another

## How it showed

**Found by** an independent test of the fix of [TH3](th1-a-start-by-the-wrong-clock.md). **Part of it cannot be fixed.**

A reader got its cursor for `now` from a teller that had never reached the ledger. If it waited for over an hour, and that clock was as fast, another teller started it too late. And on a ledger that keeps less than an hour, another teller refused a fresh cursor as `not_kept`.

## Cause

Only the process that gave the cursor knew its age. Any other went by its wall time, less an hour, whether that hour was kept or not.

## Fix

The cursor has its age. Each teller that cannot yet serve it counts on, and gives it back renewed (`http/own_clock.rs`). So no wait at tellers skips anything, however long it is. On real processes, with a teller a day fast and clocks that were moved on by two hours, a payment was skipped before the fix and delivered after it.

If the hour before is not kept, that leeway is halved until it is. It never falls below the time for which the reader seems to have been away.

## Cost

An `EventSource` gets a `start` each time that it is turned away with such a cursor. A first read with one takes up to twelve more tries.

## What is left

A reader that stays away from every teller for longer than the leeway still skips events, if the first clock was fast by more. A teller with a true clock now, and one that was a day fast a day ago, give the same cursor. One must start now and the other a day ago. Starting both at the beginning would send all history to a reader from `now`, though every clock is right.

## Tests

`a_reader_that_waits_for_hours_skips_nothing_at_any_teller`

`an_event_source_that_must_go_on_waiting_has_its_cursor_renewed`

`another_tellers_cursor_for_now_is_taken_though_less_than_an_hour_is_kept`

`an_old_cursor_gives_up_no_leeway`

`a_reader_that_stays_away_for_hours_with_a_fast_tellers_cursor_skips_nothing_at_another` is expected to fail.
