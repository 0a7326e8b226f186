# LI82. Lookups that are refused for a stopped shard crowd out reads about sound ones

The fix of [LI77](li77-a-resend-waits-once-for-each-order.md) caused it. It broke P12. No answer was wrong.

## How it showed

**Found by** an independent tester, on real processes, while testing that fix.

An account had paid on shard 0 and moved on, and shard 0 was killed. Then 700 callers with one token asked one front door for those payments, and rested 0.1 to 0.2 s between calls.
Reads at that door of an account on shard 1 were refused as overloaded: 43 of 48 in one run, and 29 of 41 in another. So were its statements and its evidence.
With the programs from before the fix, run side by side, none of 35 and of 40 was refused. Both were test builds, on a busy machine. With 550 callers no such read was refused.

LI77 was not worse. It took fewer callers, but held up only calls about accounts that had left the stopped shard.

## Cause

A door refuses a lookup once the stopped shard's [share](../../docs/reference/limits.md#calls-that-wait-for-one-shard) is full. Such a lookup used to end at once, unless one of the eight turns for a detour was free.
After LI77's fix it needed no turn. It asked every other shard, and counted against each while it waited in that shard's line. So the calls that one share turned away filled the others.

## Fix

A search that begins because the usual way has failed needs one of the eight turns again. One that begins beside a usual way that waits still needs none.

The flood of 700 was run twice more. Of 198 reads about sound shards, three were refused.

## Cost

While the stopped shard's share is full, most lookups that could go round it are refused as overloaded, as they were before LI77's fix.

## Tests

`few_of_the_lookups_that_are_refused_for_a_stopped_home_wait_for_another_shard`, in `crates/cli/tests/former_homes.rs`, fails without the fix.

## Review

An independent tester reran the flood of 700 on a busy machine, with shard 0 killed and with it paused. One of 308 reads about sound shards was refused, and all 7 resends of 200 orders went round.
With 900 and 1,200 callers, a quarter to a half of those reads were refused. Most were about shard 2, which each of these lookups asks first, as the payer's present home. The build from before LI77's fix
had also refused 19 of 23 reads about that shard, in the first tester's run with 1,200 callers.
That is open as [LI96](li96-lookups-crowd-the-present-home.md).
