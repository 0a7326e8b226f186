# CL117. After a bucket's move, Python could never settle a large batch

This narrowed it. [K42](k42-a-large-resend-never-ended.md) fixed what was left.

## How it showed

**Found by** an independent tester, on real processes.

A batch was paid, its payer's bucket moved, and the batch was sent again to a healthy ledger. With a round trip of 30 ms, one of 1,000 orders ended as `Unknown` after 30 s, and so did one of 4,096.
No timeout helped. Before the move each was answered within 0.3 s. No answer was false.

## Cause

After a move, a node looks up each order by itself, 16 at a time, and begins again at each call. The client never gave a node more than 2 s.

## Fix

If a node has needed all of those 2 s, the client's next attempts allow 15 ms for each order, up to the API's 60 s, and up to half of the call's time that is left.
A batch of up to 133 orders is sent as before.

## What is left

Resends still make no progress between them. With the default timeout of 30 s the longest attempt has 14 s, which is often too little for 4,096 orders. Give such a batch a `timeout` of 125 s.
If its lookups need over 60 s, no timeout helps. Sign the orders that are still unknown again, unchanged and with the same nonces, in small batches.
A full fix would look up a batch's orders together, which takes a new question between nodes. It was not built.

## Cost

If a node falls silent during such a longer attempt, the client leaves it that much later.
The lookups take as long as before: 4,096 orders took over 10 s at that round trip. So a caller of HTTP or gRPC must raise `timeout_ms`, as [the guide](../../docs/integrating/reading.md#when-accounts-move) now says.

## Tests

`test_a_large_batch_is_settled_after_its_payer_has_moved` fails without the fix. It shortens the 2 s, in place of slowing the links.
`test_resends_that_are_each_too_short_settle_a_large_batch_between_them` is expected to fail, and shows what is left.

## Review

An independent tester saw the fix's test fail without it, and ran the first cases again on real processes, on a busy machine. With a round trip of 30 ms, 1,000 orders were now settled in 7.7 s. A pruned batch of 4,096 gave `NotKept` in 15 s.
After a move, 4,096 orders still ended as `Unknown` at the default timeout: in two calls of three at that round trip, and in three of eight with no added delay. With a timeout of 125 s they were settled in five calls of five, within 22 s.
