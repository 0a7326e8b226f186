# UN2. A late reader needed a shard for the time

## How it showed

**Found by** an independent test of the fix of [UG3](ug3-a-late-follower-needs-every-shard.md), with which it came.

With the only shard idle and down, `from=now` gave a `time`, and `now@` with that time got 503.

## Cause

Counting back needs the ledger's time, which only shards give. A teller's readers have a client of their own, and it had never had the time.

## Fix

That client takes what the teller's other client knows.

## What is left

A teller or command that has never had the time from any shard still cannot serve `now@`. A teller's very first read of events needs some shard too, for the roster, as it did before. Both are loud stops.

## Tests

`test_counting_back_needs_no_shard_for_the_time_once_the_teller_has_had_it`
