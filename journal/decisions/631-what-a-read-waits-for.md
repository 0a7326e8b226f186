# 631. What a read waits for

## The problem

On a calm ledger a balance read had a p99 of 30 ms, against a goal of 25. Between regions it took 58 ms at the median inside a teller, where one round trip of 20 is needed. The commands and machines are those of [630](630-a-members-wake-ups.md).

Within a region the floor of this design is 0 to 4 ms for the teller's tick, 0 to 8 for the round, and 2 for the round itself. That is 8 ms at the median and 14 at worst.

## What was changed

| Change | Why | Result |
|---|---|---|
| A follower with a witness asks every 8 ms | It had one question out at a time, so a read waited for up to two round trips. | With `--regions`, side by side: p50 48 to 36 ms, and p99 95 to 77. Members send 0.46 packets a payment, not 0.33, which takes the whole gain of 630 there. |
| Two followers confirm a round without their disks | Half of all rounds waited for a sync. | Not shown alone: the ledgers with that switch had too few cores. It costs 125 packets a second. |
| A commit is announced with the round | After it, the notice and its reply took packets of their own. | It saves those 125, by counting. |
| A question that just misses a round gets its own | It would wait another 8 ms. | On four crowded cores, p50 53 to 38 ms, for 0.42 packets and not 0.39. One run. |

On the quiet machine, a balance's p99 in row A went from 46, 34 and 32 ms to 31, 30 and 29. In the last runs of rows B and D it was 35 and 33, where the old build had 39 and failed. **The goal of 25 ms is missed in all three.**

## A wrong guess

Those runs also showed the median rise from 14 ms to 17. We had taken it that reading frames just when a follower asks could add nothing.
But any read that was already waiting had set a timer for that same moment. The timer asked first, the frames came 0.2 ms later, and their reads set the timer again for the next round.

The teller's stages showed it: a read's answer took 12.0 ms on average, of which 6.4 were inside a member whose round takes 1.7. Now the intake comes 0.6 ms before the timer, and its reads make the question go. If the timer has asked already, they get a second question.
The answer then took 8.4 ms, and the caller's median was 12.6 against the old build's 12.8. The quiet machine was not used again.

## What stands in the way

In a release of bacd126f, with two shards at a load of 68, a question spent 2.5 ms on its way and in the socket, and 4.6 in the member. Only 0.6% spent over 15 there. Inside the teller, 4.5% of balance reads took over 20 ms, and the caller's p99 was 30, of which the generator's own lag was up to 5.

So the member's part is near this design's floor. The teller's tick of 4 ms could go, if it sent one frame just before each intake, which `Backend::next_intake` gives. Anything more needs rounds under 8 ms apart, and 125 more of them would cost a shard about a tenth.
