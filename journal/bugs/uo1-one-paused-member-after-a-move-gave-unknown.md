# UO1. With one member paused after a move, a write and all its resends got `unknown`

**Found by** an independent test of the fix of [UH1](uh1-a-write-after-a-move-outlasts-its-timeout.md), which caused it. A payment with `timeout_ms` 250 was paid, but it and 19 resends got 504.

That fix ended a read of the roster after 250 ms, and the read turns to a second member only after 300 ms. A cancelled read learns nothing, so each call asked the paused member first.

The fix of UH1 was undone. The finder's script shows it, and no test does.
