# K42. A large batch that was resent after a move could stay unknown

## How it showed

**Found by** an independent test of clients, as what was left of [CL117](cl117-a-large-batch-after-a-move.md).

Each resend of 4,096 orders ended as unknown before its lookups were done, and the next began afresh.

## Cause

Each order was looked up by itself at the former home, 16 at a time.

## Fix

The first order is looked up, and the feed is read from its record on, which shows the others. No new question was needed. The single lookups still run beside that, so an order that needs a stopped shard holds up no other.

That only narrowed it, since an attempt still had to be long enough for two pages. So each process now keeps the final records that such lookups find, and a resend asks only about the rest.

## Cost

Up to 16,384 records in each node's memory, or about 4 MB. One that nobody asks for is forgotten after a minute or two. A lying member's record is kept as long.

## Tests

- `a_large_batch_that_is_sent_again_after_a_move_is_not_looked_up_order_by_order` answers only the first order's lookup.
- `resends_that_each_get_part_of_the_answers_settle_a_large_batch_between_them` answers another third of the lookups at each attempt.
