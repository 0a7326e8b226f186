# CL117. After a bucket's move, Python could never settle a large batch

## How it showed

**Found by** an independent tester, on real processes.

A batch was paid, its payer's bucket moved, and the batch was sent again to a healthy ledger. With a round trip of 30 ms, one of 1,000 orders ended as `Unknown` after 30 s, and so did one of 4,096.
No timeout helped. Before the move each was answered within 0.3 s. No answer was false.

## Cause

After a move, a node looks up each order by itself, 16 at a time, and begins again at each call. The client never gave a node more than 2 s.

## Fix

If a node has needed all of those 2 s, the client's next attempts allow 15 ms for each order, up to the API's 60 s, and up to half of the call's time that is left.
A batch of up to 133 orders is sent as before.

## Cost

If a node falls silent during such a longer attempt, the client leaves it that much later.
The lookups take as long as before: 4,096 orders took over 10 s at that round trip. So a caller of HTTP or gRPC must raise `timeout_ms`, as [the guide](../docs/api.md#when-accounts-move) now says.

## Tests

`test_a_large_batch_is_settled_after_its_payer_has_moved` fails without the fix. It shortens the 2 s, in place of slowing the links.
