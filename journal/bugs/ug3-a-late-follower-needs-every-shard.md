# UG3. A start from now skipped events, needed every shard, or was refused

## How it showed

**Found by** an independent test of the fix of [UB1](ub1-a-follower-from-now-starts-late.md). The first case came with that fix. The others were that test's leads, and were then reproduced.

- While an idle shard was down, a `follow("now")` whose first page took half a second failed as unavailable.
- `/v1/events/stream?from=now` never gave a payment that became final while it opened, in 3 of 3 streams.
- `kedge events --from now --follow` skipped a payment after a stall of under a second, or one of any length in its first question.
- A `follow("now")` whose first call began before a restore got 400.

## Cause

`now` was the newest cut whenever the main shard answered. Four callers each made up for that in their own way, two with a threshold, by turning it into a plain time. A plain time asks every shard, waits for what is acknowledged, and is refused before a restore.

## Fix

`Client::cut_as_of` is the one rule: the newest final cut with no record from the moment on. Every start from `now` that takes over 250 ms passes it. At first prompt ones did too, which caused [UN1](un1-a-follower-threw-its-first-page-away.md) and [UN4](un4-a-wrong-clock-moved-now.md). A caller that had to ask again names the moment as `now@TIME`.

Main blocks have no times. So each main member's status now says how long it has known each shard's newest final block. If two knew it before the moment, that shard is not asked. Otherwise the shard gives its first record from then on.

Falling back to the late cursor when a shard is silent was rejected, since it skips in silence. So was having tellers remember the cuts that they saw, since a command has seen none.

The relay keeps its own `now`, which is the time of its file.

## Cost

A late start from `now` reads a second cut and five statuses, and asks each busy shard once. A late `follow("now")` makes one more call. A teller of 249b0461 refuses `now@`, but gives no `time` either, so only a caller that goes between tellers of both releases can meet that.

## What that left

An idle shard is still needed if four main members have restarted since the moment, or run 249b0461. Nobody that runs then knows when its last block became final. That is a loud stop. A start can be up to 250 ms late without counting back. What counting back still gets wrong is in UN1 and UN4.

## How it ended

[470](../decisions/470-now-is-a-cursor.md) has since replaced all of this: a start takes a real cursor before it returns, or fails. That needs only the main shard.

## Tests

`a_follower_from_now_fails_without_the_main_shard_and_with_it_needs_no_idle_shard`
