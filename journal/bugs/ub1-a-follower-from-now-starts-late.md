# UB1. The clients' `follow("now")` skipped events while a teller hung

## How it showed

**Found by** an independent test of clients and connectors.

With the first of two tellers paused, Python and TypeScript never gave the first 7 or 8 of 13 payments.

## Cause

`now` was the moment at which some teller answered, however late that was.

## Fix

A page from `now` has the ledger's `time`. If it took over 250 ms, the follower counts back by its own stopwatch, and starts there, as [UG3](ug3-a-late-follower-needs-every-shard.md) describes. Sending the wait with each retry would not do, since a paused teller can also answer the first attempt late.

## Cost

A late follower makes one more call, and can get a few earlier events. It still starts late at a teller of an earlier release, or one that has never had any shard's time.

## Tests

`a_follower_from_now_misses_nothing_that_is_paid_while_its_teller_hangs`, in both clients.
