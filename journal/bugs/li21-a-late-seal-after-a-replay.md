# LI21. A leader that has just replayed its log seals one block late

## How it showed

**Found by** a test in the simulator, when its random draws were changed.

`a_rolling_restart_leaves_credits_within_a_twentieth_of_calm` failed with one of four other sets of dice, after [LI20](li20-a-healthy-member-sat-out.md) was fixed.
With whole proofs, credit p99 was 1,868 ms against 1,587 when calm.

## Cause

A new leader seals one interval after it saw the last block sealed (`Leader::new`). One that has just restarted saw that in its replay. In the trace, a member took the lead
as soon as it was ready, and its first block stayed open for about 0.9 s.

## Fix

A new leader does not wait after a block that it closed in its replay, since it cannot know when that was first sealed.

## Cost

Its first block may be sealed up to an interval early.

## Tests

`a_leader_that_has_just_replayed_its_log_seals_on_time`, which saw a gap of 781 ms without the fix. The test that first showed it is unchanged, and passes with 12 sets of dice.

## Review

An independent review read the fix and found nothing. It moves only a leader's first seal, to the time that it has when no block is unanchored.
