# TQ5. A move over 500 kbit/s never ended (narrowed)

## How it showed

**Found by** an independent test of the fix of [TH9](th9-a-slower-link-is-still-flooded.md).

A bucket of 1 MB had not arrived after 171 s and 11.7 MB. The sockets showed a copy of one parcel on each of twenty links.

## Cause

Once a parcel filled the link, the next answer took over 400 ms to begin. The leader asked all five members, and threw each answer away as late. Pongs waited behind them, so it handed over, and its heir began again. A repeated request also crossed the end of each answer, and brought a second copy.

## Fix

The answer of any member that has been asked counts, and while one is arriving nobody else is asked. Its bytes count as hearing that committee. The timeout grows meanwhile, the request is repeated only after 5 s, and a copy of an earlier parcel is ignored.

The move then took 55 s and 3.9 MB.

From level 4, the destination also says how many accounts it wants. It starts at 256, doubles that after a prompt answer, and lowers it after a late one. That costs a move on a fast link up to four more round trips. With a first version, which started at 4,096, the move took 25 s and 1.7 MB.

## What is left

At 250 kbit/s neither version had ended after 170 s. The link is full from the start of the move, with about 300 packets a second of 100 bytes each. The repeats of the operator's order were suspected. But the sockets' counters show that most of the busiest connections carry no data that way: they are those that the destination's members dialled to the main shard and the source. Each sends about six bare TCP acknowledgements a second, from one when idle. What those acknowledge was not traced.

## Tests

`parcels_start_small_and_grow_while_a_member_answers_in_time` and `a_parcel_that_comes_after_the_next_member_was_asked_is_used`. The simulator's links have no rate, so the rest was checked only on real processes.
