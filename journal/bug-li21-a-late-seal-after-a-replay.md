# LI21. A leader that has just replayed its log seals one block late

## How it showed

**This bug is open.** `a_rolling_restart_leaves_credits_within_a_twentieth_of_calm` failed with one of four other sets of dice, after [LI20](bug-li20-a-healthy-member-sat-out.md) was fixed.
With whole proofs, credit p99 was 1,868 ms against 1,587 when calm. So that test can still turn red when its draws shift.

## Cause

A new leader seals one interval after it saw the last block sealed (`Leader::new`). One that has just restarted saw that in its replay. In the trace, a member took the lead
as soon as it was ready, and its first block stayed open for about 0.9 s.

## What was tried

Nothing, for want of time.

## Cost

One block's payments wait up to an interval longer. Nothing is lost.

## Tests

`a_leader_that_has_just_replayed_its_log_seals_on_time` is expected to fail.
