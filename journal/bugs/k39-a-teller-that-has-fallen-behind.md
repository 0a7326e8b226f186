# K39. A teller that had fallen behind paid nothing

## How it showed

**Found by** [the full-size run](../decisions/294-a-starved-teller.md), and reproduced by an independent test. A teller ran a tenth of the time. It paid 500 a second of 500, and then none of 12,000.

## Cause

It read every call as it came, and callers' tasks share one queue with its loop and its questions to nodes. So each step of a payment waited behind the whole backlog, until the payment timed out and came again.

## Fix

Refusing calls was not tried, since at that load it cannot even read them all. Instead, connections take turns at a ration of bytes, which is renewed once the runtime's queue has been gone through. The ration follows the queue's length. The backlog so stays in the sockets, and a connection whose calls have lain there for 3 s is closed.

The same test then paid 1,132 a second of 12,000, with a debug build. Most of those answers still came too late for their callers, who learn of the payment when they send its key again.

## What is left

The bug is narrowed. The test was repeated on a machine with a load of 100 to 180. Release builds paid 3,805 and 1,470 a second. Debug builds paid under 200 a second in five runs of eleven, and nothing in three of those. No alarm names a teller that is behind.

It has no expected failure, since its verdict rests on the speed of real processors.

## Cost

An overloaded teller closes connections, and their open calls must be sent again.

## Tests

`crates/teller-server/src/intake_tests.rs`
