# PR56. The lead goes to and fro if the only member with room that reaches the main shard is drained

**Fixed** by [one policy](../decisions/061-one-policy.md). Links and room outrank a drain, so that member keeps the lead. The tests that were expected to fail now pass. The rest of this file is from before that.

## How it showed

Two members of a shard were cut off from the main shard, two were short of disk, and the fifth was drained. The lead moved 14 times in 45 s, seven of them to the drained member. Before the fix of [PR18](pr18-the-only-member-with-room-is-cut-off.md) it moved 18 times.
Nothing is lost, and payments became final meanwhile.

A drained member can also be the only such one for a moment. The links of four followers, two of them drained, were mended while their short leader waited. A drained one was given the lead in three of six tries, and passed it on.

**Found by** an independent tester, on real processes.

## Cause

A leader that is cut off, or short, passes the lead to a follower that has room and hears the main shard, though that one is drained. A drained leader passes it to any willing follower with room, without asking what that hears.
A short leader that has waited its second takes the first follower to be answered.

## What was tried

Nothing was built. A drained leader would have to ask its followers as a short one does.

## Cost

None.

## Tests

`the_lead_settles_though_the_only_member_with_room_that_reaches_the_main_shard_is_drained` is expected to fail.

## Review

The tester wrote the test.
