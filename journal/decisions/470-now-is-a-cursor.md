# 470. Now is a cursor

## The problem

A reader from `now` could skip events in silence: when its teller was paused as it started ([UN1](../bugs/un1-a-follower-threw-its-first-page-away.md)), when a shard's clocks were wrong ([UN4](../bugs/un4-a-wrong-clock-moved-now.md)), when a cursor came from a teller with a fast clock ([TU3](../bugs/tu3-a-cursor-forgets-its-age.md)), and when a relay lost its cursors and had its file rewritten ([U43](../bugs/u43-now-moves-on.md)). All four tried to work out afterwards which height had been the newest at some earlier moment. Main blocks have no times, so that took shards' clocks, main members' stopwatches or a file's date.

## The options

| Option | Outcome |
|---|---|
| Count back from the first answer, after 250 ms. | Built earlier. It caused UN1 and UN4, and needed idle shards (UG3). |
| Give a cursor an age. | Built earlier. Nobody counts the way from one teller to the next (TU3). |
| Give main blocks a time. | Not built. The moment would still be by the reader's clock, and the main shard's clocks can be wrong too. |
| Promise nothing about the moment of the call, and everything about the moment of its return. | Chosen. It is what a subscription means in a database or a broker, and it needs no clock. |

## What follows

- A start has to be something that a caller can see end. Python's `follow` was a generator, which does nothing until it is read, so `follow("now")`, a payment and then a loop skipped that payment. It now takes the cursor first. The two asynchronous clients return something that can be awaited as well as iterated. All three give an empty first page at once, so that the cursor is saved before anything can crash.
- An `EventSource` from `now` gets the 503. The empty stream that others get would fire its `open`, and it would then come back at a later now.
- A relay's `now` has to outlast its folder of cursors, so it goes in the relay's file. A relay does not write that by itself: a container's fresh file would get a fresh now, which is U43 again.
- The cursors `now@TIME` and `teller_TIME_…` are read as times, the second an hour early.

## What it gives up

A payment that becomes final while a start is still under way can be before the cursor. The first account of UN1 is such a case: its reader had not returned from `follow`. Counting back gave that payment only if its record was also later than the call.
