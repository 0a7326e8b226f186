# LI69. Calls that need a stopped shard keep others from going round it

**This bug is open.** It is what [LI67](bug-li67-detours-held-up-sound-shards.md) and [LI68](bug-li68-one-resend-took-every-detour.md) leave of [LI65](bug-li65-a-stopped-former-home.md). It breaks P12. No answer was wrong.

## How it showed

**Found by** an independent tester, on real processes, while testing the fix of LI67. Another saw the same with LI68's fix, on a release build.

An account paid on shard 0, then on shard 1, and then moved to shard 2. Shard 0 was killed.

- One front door got twenty lookups a second that needed shard 0. Lookups and statements that needed only the other shards mostly took 8 to 10 s there, and two of four statements from the beginning failed as unreachable.
  Beside six a second, all were answered within 2.7 s.
- One call sent 400 orders again, of which shard 1 had taken 200. All but one ended as unknown. A resend of 1,000 that shard 1 had taken was answered in full.

## Cause

A call cannot tell whether it needs the stopped shard until it has searched the others. Searches wait in one line for eight turns, and one that finds nothing keeps its turn for a second.
So the line moves at eight a second. The lookups of a batch share a place in it, and wait for each other in the same way.

## What was tried

Nothing. With no limit on searches, they held up calls about sound shards, which was LI67.

## Cost

None.

## Tests

These two, in `crates/cli/tests/former_homes.rs`, are expected to fail. Each first checks that the orders are found when nothing else waits.

- `many_calls_that_need_a_stopped_home_do_not_keep_another_from_going_round_it`
- `orders_that_need_a_stopped_home_do_not_keep_the_rest_of_a_resend_from_going_round_it`
