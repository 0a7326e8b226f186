# UN4. A shard's wrong clock moved `now`

## How it showed

**Found by** an independent test of the fix of [UG3](ug3-a-late-follower-needs-every-shard.md), with which it came.

With three of a shard's clocks a minute fast, 9 and 18 of 600 prompt pages from `now` held events that had been final for over 10 s. With those clocks slow, followers skipped payments.

## Cause

Every start from `now` counted back. It asked each busy shard for its first record since a time that came from other members' clocks.

## Fix

If the newest cut comes within 250 ms of the call, that is `now`, and no clock is read. A later start is never after that cut, and a follower never starts after its first page ([UN1](un1-a-follower-threw-its-first-page-away.md)).

## What that left

A start that is over 250 ms late still counts back by the shard's clock. If most of a shard's clocks are fast, it gives older events too. If they are slow, it can skip what became final before the late answer. No fix was built.

## How it ended

[470](../decisions/470-now-is-a-cursor.md) has since replaced all of this: a start takes a real cursor before it returns, or fails. No shard is asked, and no clock is read.

## Tests

`a_stream_from_now_misses_nothing_once_it_is_open_and_needs_no_idle_shard`
