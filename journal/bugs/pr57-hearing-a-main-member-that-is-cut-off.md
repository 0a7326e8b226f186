# PR57. To hear a main member that is itself cut off counts as hearing the main shard

**Fixed** by [one policy](../decisions/061-one-policy.md). An answer to a ping says whether its sender has a leader, and counts only if it has. The tests that were expected to fail now pass. The rest of this file is from before that.

## How it showed

One main member and a shard's leader were both cut off from the other four main members. The shard's followers were short of disk. In two of two runs nothing became final for 50 s, and the lead did not move. It became final once the links were mended.
With the leader cut off from all five, the lead moved once and payments became final. Nothing is lost. It was the same before the fix of [PR18](pr18-the-only-member-with-room-is-cut-off.md).

**Found by** an independent tester, on real processes. Another had suspected it from reading.

## Cause

A main member answers a ping whether or not it has a leader. So the survey does not find the leader cut off, and passes the lead to no member that is short.

## What was tried

Nothing was built. An answer to a ping does not say whether its sender is in step.

## Cost

None.

## Tests

`payments_go_on_though_the_only_member_with_room_hears_only_a_main_member_that_is_cut_off` is expected to fail.

## Review

The tester wrote the test.
