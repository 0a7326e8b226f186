# US2. A long audit passed for a livelock

**The mistake was the simulator's.** The ledger keeps every promise in this seed.

## How it showed

**Found by** a sweep of the simulator at ce1a710b, in one of 1,200 mixed seeds: `kedge-lab sim --mixed --seeds 91100024`. The run was stopped as a livelock.

## Cause

The seed has nine shards in three regions, four storms, and a move every 60 ms. Its storms end at 157 s, with 755 main blocks.

The audit then asked every home of every account that had moved about each of its blocks, one question at a time. Fifty nodes ticked through each round trip. At 548 s it had reached the fifth account.
The watch called any run a livelock once it had used 300 s of processor time.

## Fix

The audit asks the same questions, and those that do not depend on each other go out together. One that fails in the crowd is asked again alone.

That was not enough. With the watch off, the seed passed after 1,660 simulated seconds, which took 312 s of processor time in a debug build on a busy machine. Its storms took 109 s of those.

So the watch now counts its 300 s from the last account or height that the audit has begun. The number of those is fixed beforehand, so a run that never ends is still stopped.

## Cost

None to the ledger. The audit of mixed seed 3 is shorter too: the whole run fell from 866 simulated seconds to 250.

## Tests

- `retracing_a_move_does_not_take_a_round_trip_for_each_block`
- `a_milestone_gives_a_thread_its_time_afresh_once`
