# LI77. A resend waits in the line for detours once for each of its orders

The fix of [LI68](li68-one-resend-took-every-detour.md) caused it. It broke P12. No answer was wrong.

## How it showed

**Found by** an independent tester, on real processes, while testing that fix.

An account paid on shard 0, then on shard 1, and then moved to shard 2. Shard 0 was killed, and a front door got steady lookups that needed it. After 4 s, one call there sent again 100 orders that shard 1 had taken. Each build was run twice.

| Lookups a second | Before LI68's fix, test build | With it, release build |
|---|---|---|
| none, or 6 | all answered within 1.4 s | all answered within 2.0 s |
| 8 | all within 1.3 s | 66 and 73 unknown after 10 s |
| 10 | all within 2.2 s | 95 unknown |
| 12 | all within 3.2 s | 97 unknown |

One run of a test build with the fix gave much the same as the release build.

## Cause

The lookups of a batch shared one place in the line. Each joined it at the back when the one before had its turn. So whenever there was a line, as in [LI69](li69-detours-wait-in-line.md), a resend waited it out once for each order.

## Fix

The search for an order no longer stands in that line, and the shared place is gone. Each of its questions waits in a line for the committee that it is put to, which is asked 16 at a time.
So only the stopped shard's line stands still, and a sound shard gets a bounded load, as [LI67](li67-detours-held-up-sound-shards.md) requires.

Single lookups share one set of lines among readers, and one among payers. A resend uses its pipeline's own, so no single lookup waits behind a batch, as [LI68](li68-one-resend-took-every-detour.md) requires.

## Cost

Every lookup whose usual way is slow now puts a question to each shard, where eight a second did if they found nothing. One that still has no answer after 0.3 s also reads the roster.
At a front door it counts twice against the stopped shard's [share](../../docs/reference/limits.md#calls-that-wait-for-one-shard), so fewer such calls can wait there.

Resends of 1,000 orders from a second home took 0.5 to 0.8 s, with the first home up or stopped.

## Tests

`a_resend_waits_only_once_behind_calls_that_need_a_stopped_home`, in `crates/cli/tests/former_homes.rs`, fails without the fix. The tests of LI67 and LI68 pass unchanged.

LI67's flood of lookups was run again over HTTP, with 700 callers. The median read about a sound shard took 0.04 to 0.05 s, and the slowest 0.12 s. With the programs from before the fix, those were 0.03 to 0.04 s and 0.19 s.

## Review

An independent tester saw the test fail without the fix, and ran floods at one front door, on test builds. Beside 400 callers that needed the stopped shard, five resends of 200 orders were each answered whole. Before the fix, 199 of 200 ended as unknown.
With 700 callers, reads about sound shards were refused, which the fix had caused ([LI82](li82-refused-lookups-crowd-sound-shards.md)).

The searches cost the sound shards more. Beside 400 callers and such resends, the median read of an account on the second home took 0.12 s, against 0.02 s before.
With eight shards, 300 callers and a load average near 190, it took 0.72 s against 0.13 s, and 59 of a resend's 200 orders still ended as unknown. So did 168 of 200 beside 700 callers whose own resends needed the stopped shard, with three shards. More than eight shards were not tried.
