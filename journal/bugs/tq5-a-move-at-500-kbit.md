# TQ5. A move over 500 kbit/s never ended (narrowed)

## How it showed

**Found by** an independent test of the fix of [TH9](th9-a-slower-link-is-still-flooded.md).

A bucket of 1 MB had not arrived after 171 s and 11.7 MB. The sockets showed a copy of one parcel on each of twenty links.

## Cause

Once a parcel filled the link, the next answer took over 400 ms to begin. The leader asked all five members, and threw each answer away as late. Pongs waited behind them, so it handed over, and its heir began again. A repeated request also crossed the end of each answer, and brought a second copy.

## Fix

The answer of any member that has been asked counts, and while one is arriving nobody else is asked. Its bytes count as hearing that committee. The timeout grows meanwhile, the request is repeated only after 5 s, and a copy of an earlier parcel is ignored.

The move now takes 55 s and 3.9 MB. At 250 kbit/s it had still not ended after 172 s.

## Tests

`a_parcel_that_comes_after_the_next_member_was_asked_is_used`. The simulator's links have no rate, so the rest was checked only on real processes.
