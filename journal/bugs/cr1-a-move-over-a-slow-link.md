# CR1, CR2. A move or a refill over a slow link never ended

## How it showed

**Found by** an independent test of committees and moves.

A bucket of 1 MB had not crossed a link of 5 Mbit/s after 13 minutes, and credits on its channel waited. A member with an empty disk behind 10 Mbit/s had stored 6 MB when 110 MB had been sent.

## Cause

A parcel got a fixed 400 ms, and an answer from an archive a fixed second. Each answer came later, so it was asked for again, and the copies filled the link.

## Fix

`Patience` is the one timeout of parcels, archives and checkpoints. It doubles when an answer comes after it ran out. Silence does not raise it. Receipts needed no change, since a late bundle is taken from any member.

At first it never shrank. `two_buckets_that_fit_only_apart_arrive_though_each_takes_minutes_to_fetch` then failed, since one late parcel left the requests too rare for a link that is seldom up. So a move's timeout halves when half would have done.

## What is left

An independent test of the fix still flooded slower links. That is [TH9 and TH11](th9-a-slower-link-is-still-flooded.md).

## Cost

On a slow link, a peer that dies is noticed later: within 30 s for a move, and 64 s for a refill.

## Tests

`a_move_finishes_though_every_parcel_takes_a_second_to_come`, `a_slow_link_is_not_flooded_with_copies_of_one_answer`
