# LI69. Calls that need a stopped shard keep others from going round it

**This bug is fixed for lookups and resends, and open for statements and reads at a height.** It is what [LI67](li67-detours-held-up-sound-shards.md) and [LI68](li68-one-resend-took-every-detour.md) leave of [LI65](li65-a-stopped-former-home.md). It breaks P12. No answer was wrong.

## How it showed

**Found by** an independent tester, on real processes, while testing the fix of LI67. Another saw the same with LI68's fix, on a release build.

An account paid on shard 0, then on shard 1, and then moved to shard 2. Shard 0 was killed.

- One front door got twenty lookups a second that needed shard 0. Lookups and statements that needed only the other shards mostly took 8 to 10 s there, and two of four statements from the beginning failed as unreachable.
  Beside six a second, all were answered within 2.7 s.
- One call sent 400 orders again, of which shard 1 had taken 200. All but one ended as unknown. A resend of 1,000 that shard 1 had taken was answered in full.

## Cause

A call cannot tell whether it needs the stopped shard until it has searched the others. Searches wait in one line for eight turns, and one that finds nothing keeps its turn for a second.
So the line moves at eight a second. The lookups of a batch shared a place in it, and waited for each other in the same way.

## Fix

The search for an order has left that line, and waits only in a line for each shard. [LI77](li77-a-resend-waits-once-for-each-order.md) has the fix and its cost.
So lookups and resends neither wait behind other detours nor hold any up.

These are lookups that could go round, at one front door, in one run of each build.

| Beside lookups that need the stopped shard | Before, release build | With the fix, test build |
|---|---|---|
| twenty a second | 2 answered, in 6.4 and 9.6 s | 38 answered, within 0.4 s |
| 700 callers, before [LI82](li82-refused-lookups-crowd-sound-shards.md)'s fix, after which most are refused so again | all 41 refused as overloaded | 33 of 34 answered, within 0.5 s, and one refused so |

## What is left

The detours of statements and of reads at a height still share the one line. More than about eight of those a second that need the stopped shard hold up the others.

A line for each shard was not tried for them. A statement's search is dear, and the rate of such searches is what [LI67](li67-detours-held-up-sound-shards.md) had to limit.
The search for a home can also be told that a bucket is on its way, and would then keep a sound shard's turn until its timeout.

## Tests

In `crates/cli/tests/former_homes.rs`. The first two fail without the fix, and the last is expected to fail.

- `many_calls_that_need_a_stopped_home_do_not_keep_another_from_going_round_it`
- `orders_that_need_a_stopped_home_do_not_keep_the_rest_of_a_resend_from_going_round_it`
- `many_statements_that_need_a_stopped_home_do_not_keep_another_from_going_round_it`

## Review

An independent tester saw the first two tests fail without the fix. Beside 400 callers that needed the stopped shard, 25 lookups went round it, within 1.7 s. Before the fix one did, in 9.1 s. The fix caused [LI82](li82-refused-lookups-crowd-sound-shards.md).
