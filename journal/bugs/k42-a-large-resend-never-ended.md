# K42. A large batch that was resent after a move could stay unknown

## How it showed

**Found by** an independent test of clients, as what was left of [CL117](cl117-a-large-batch-after-a-move.md).

Each resend of 4,096 orders ended as unknown before its lookups were done, and the next began afresh.

## Cause

Each order was looked up by itself at the former home, 16 at a time.

## Fix

The first order is looked up, and the feed is read from its record on, which shows the others. No new question was needed. The single lookups still run beside that, so an order that needs a stopped shard holds up no other.

## Tests

`a_large_batch_that_is_sent_again_after_a_move_is_not_looked_up_order_by_order` answers only the first order's lookup. It replaces an expected failure that went by a timeout of 0.1 s.

A review ran that old test again, and it still failed on a debug build. Resends still make no progress between them, so an attempt must be long enough for two pages. On a busy machine, with one try each, a release build settled 4,096 orders with attempts of 0.1 s, and a debug build with 0.2 s. Before the fix, attempts of 0.8 s settled only 2,280. The client's own attempts have 2 s.
