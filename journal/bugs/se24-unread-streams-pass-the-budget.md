# SE24. One `pay` token's streams could hold more memory than a node has

## How it showed

**Found by** an independent review of [SE9](se9-payers-are-not-metered.md).

A caller opened streams of payments, of which a token may have 768. A member's whole budget is 400 MB.

| the caller | the node grew by | and now grows by |
|---|--:|--:|
| leaves 24 streams unread, and sends small frames, each followed by 16 KiB that HTTP/2 ignores | 740 MiB | 50 MiB |
| leaves 700 streams unread, with long refusals waiting and their windows full | 3,549 MiB | 264 MiB |
| sends one message of 512 KiB on each of 500 streams | 330 MiB | 8 MiB |
| does so on 700 relays | 870 MiB | 108 MiB |

## Cause

A node held a sender back by not reading its stream. Up to 1 MiB then waited in the HTTP/2 library, where no limit saw it, and each frame kept the whole buffer that it came in.
The gRPC library kept a buffer for each stream's longest request, and one for its longest reply. Replies waited unencoded and uncharged, and so did the answers behind them.
A stream's table of open requests never shrank.

## Fix

Copying each frame as it comes was not enough, because the usual server opens the window for whatever is taken. The HTTP/2 library beneath it leaves that to its user.
So the gateway now serves HTTP/2 with that library itself (`gateway/src/http2.rs`).

- A stream's frames are copied into pages at once, and its token is charged for them. The window opens as the handler takes messages, so a sender is held back as before (`inlet.rs`).
- Replies are encoded as they are made, and charged from then on (`outlet.rs`). Neither direction passes through the gRPC library's buffers.
- An exchange that waits for its client is charged for the answers that it is owed. A `PayStream` keeps its orders' room until it has taken their fates.
- A relay is charged for its connection to the leader, and for twice its longest message each way.

## Cost

A stream whose token has no page left is broken off, and what it had sent is unknown, never refused. That takes about 190 streams of one token that are all held back with full windows,
which is twenty times the orders that a gateway holds. A token can have about 720 relays at a node, and not 768. A relay has 128 KiB of answers on their way from the leader, and not 2 MiB.
A `PayStream` that is not read keeps its part of `gateway.forwarded_orders` until it is closed. Requests are copied once more, and every connection is pinged each 20 s, even a busy one.

The pages are still [outside a member's budget](../../docs/reference/limits.md#memory), as all of the gateway's limits are.

## Tests

- `the_streams_of_one_token_hold_less_than_a_members_budget`
- `streams_that_are_held_back_are_charged_for_their_requests_and_their_answers`
- `a_stream_keeps_no_buffer_for_the_longest_message_that_it_has_had`
- `a_relay_is_charged_for_the_buffers_of_its_connection_to_the_leader`

`streams_that_share_a_connection_have_all_their_long_messages_read` guards honest callers against the fix. No test shows the charge for owed answers, or the room that a `PayStream` keeps.

## Review

An independent review read the new server against the one that it replaced, and tried deadlines, cancellations, closed connections, a peer that answers no ping, a flood of resets,
and a stop with streams open. It found [SE29](se29-unread-streams-keep-the-window.md), and the older [SE30](se30-head-with-a-body.md). It did not measure speed, or take the fix out again.
