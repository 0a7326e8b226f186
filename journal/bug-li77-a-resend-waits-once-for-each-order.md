# LI77. A resend waits in the line for detours once for each of its orders

**This bug is open.** The fix of [LI68](bug-li68-one-resend-took-every-detour.md) caused it. It breaks P12. No answer was wrong.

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

The lookups of a batch share one place in the line. Each joins it at the back when the one before has its turn. So whenever there is a line, as in [LI69](bug-li69-detours-wait-in-line.md), a resend waits it out once for each order.

## What was tried

Nothing. A lookup that finds its order could hand its turn to the next of its batch.
LI68's fix stays, since without it a single call made every other detour at its door fail. This bug takes many calls, and hits only resends of several orders.

## Cost

None.

## Tests

`a_resend_waits_only_once_behind_calls_that_need_a_stopped_home`, in `crates/cli/tests/former_homes.rs`, is expected to fail. It was not run without LI68's fix.
