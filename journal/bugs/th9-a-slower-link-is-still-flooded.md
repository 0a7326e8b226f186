# TH9, TH11. A move or a refill still flooded a slower link

## How it showed

**Found by** an independent test of the fix of [CR1](cr1-a-move-over-a-slow-link.md).

A bucket of 1 MB had not crossed a link of 1 Mbit/s after 541 s and 70 MB, and nothing raised an alarm. A refill of 21 MB over 3 Mbit/s took 352 s and 130 MB.

## Cause

An asker could not tell a slow link from a dead peer, so it asked the next member, and each sent a copy. In a move, the copies clogged the links from all five members. The leader then heard no pong, and handed over, and each new leader began again.

## Fix

The links know what the asker does not. A sender drops a large answer while a copy is queued or unacknowledged on that connection. That covers parcels, receipts, archives and checkpoints. A receiver tells its host that a message is arriving, and a move or a refill then asks the same member again, and no other.

The sender's half alone was tried first. The refill took 149 s and 55 MB, and the move was as stuck as before, with one copy on each of 25 links. With both halves the move took 11 s and 1.5 MB, and the refill 96 s and 36 MB.

A leader raises an alarm for a bucket that has left its source and has not arrived in 30 s.

## Cost

A liar that trickles bytes keeps its turn for 30 s in a move, and 64 s in a refill. No message has changed. The simulator's links have neither half.

## Tests

- `a_slow_link_carries_an_answer_once_however_often_it_is_asked_for`
- `the_host_hears_of_a_long_message_before_it_is_whole`
- `a_very_slow_link_is_not_flooded_before_its_first_answer` was the expected failure. Its model of a link now has both halves.
- `a_bucket_that_is_stuck_on_its_way_raises_an_alarm_until_it_arrives`
