# LI96. Lookups that need a stopped shard crowd out reads about the payer's present home

**Found by** an independent tester of [LI82](li82-refused-lookups-crowd-sound-shards.md), on real processes. **It is open.** No answer is wrong, but P12 is broken. The build from before LI77's fix refused such reads too.

## How it showed

An account had paid on shard 0 and moved on to shard 2, and shard 0 was killed. Then 900 or 1,200 callers with one token asked one front door for those payments, and rested 0.1 to 0.2 s between calls.
Of 96 reads with that token about accounts on shard 2, 82 were refused as overloaded. With rests of 0.6 to 1.2 s, one of 82 was refused beside 1,200 callers. These were test builds, on a very busy machine.

That flood alone does not show that the stopped shard is to blame. With no shard stopped, it had 66 of 77 such reads refused.

A lighter load does show it. 700 callers rested 2 to 4 s, and now and then 300 more lookups came at once, with some reads just behind them.
With shard 0 killed, 107 of 160 reads about shard 2 were refused, in two runs. With no shard stopped, none of 160 was. No read about shard 1 was refused either way.

## Cause

The lookups that wait for the stopped shard hold three quarters of their token's places at that door. A sound shard's [share](../../docs/reference/limits.md#calls-that-wait-for-one-shard) is three quarters of the rest: 144 calls by default, where it was 576.
Each further lookup asks the payer's present home first, and counts against it meanwhile. Only then does it learn that it needs the stopped shard, and is refused.

## Fix

None was tried. A door would have to remember which nonces lie on the stopped shard, or keep places for other reads.

## Tests

`lookups_that_are_refused_for_a_stopped_home_leave_room_for_a_read_at_the_present_one`, in `crates/cli/tests/former_homes.rs`, is expected to fail.
It stands in for the door's shares with a gate of its own, so it shows only the second half of the cause. A fix in the door itself would need another test.
