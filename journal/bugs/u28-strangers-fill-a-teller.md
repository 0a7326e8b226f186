# U28. Callers with no token could fill a teller's connections

## How it showed

**Found by** an independent reading of the journal and the threat model.

By reading: each could hold a connection for 10 s, and payers waited behind them.

## Cause

A full teller accepted nothing until a connection closed.

## Fix

When it runs out of places or of descriptors, it closes the oldest connection that has shown no good token. The newest 64 are spared, since they have had no time to show one.

## Tests

`test_a_teller_with_no_room_closes_its_oldest_stranger_for_a_new_caller`
