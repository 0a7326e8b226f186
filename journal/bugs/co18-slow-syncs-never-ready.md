# CO18. A member with slow syncs never became ready under load

## How it showed

**Found by** an independent review of 38db579.

A member restarted 5 MiB behind, under load, with syncs of 2.5 s. After a minute it was still catching up, though it had passed its floor long before.

## Cause

It took a new floor every 15 heartbeats, and each time it waited for its newest write. That took longer than 15 heartbeats.

## Fix

It keeps the earlier floor and the write that goes with it, unless the new floor is lower. Either floor is sound by itself: the member would have
become ready by the earlier one, had its disk been quicker.

## Cost

None.

## Tests

`a_member_whose_syncs_are_slow_becomes_ready_under_load`.

## Review

An independent review read the fix. A log that reaches the later floor also reaches the earlier, so keeping that one delays nobody.
