# SE23. A `read` token could make a node hold gigabytes that no limit counted

## How it showed

**Found by** an independent review of [SE9](se9-payers-are-not-metered.md).

An independent review of [SE9's fix](se9-payers-are-not-metered.md) found six ways past the 256 MiB of pages. Each needs only a `read` token.

| the caller sends | the node grew by | and now grows by |
|---|--:|--:|
| 3,000 calls that announce 512 KiB and send 300 bytes | 1,902 MiB | 48 MiB |
| 60 whole messages of empty orders, whose calls are never ended | 1,144 MiB | 40 MiB |
| 1,000 questions of 512 KiB, which wait for their turn | 662 MiB | 152 MiB |
| one HTTP body of 30,000 bytes, each between frames that mean nothing | 270 MiB | 0 |
| 8 bodies sent in that way, whose refusals wait for their turn | 240 MiB | 10 MiB |
| 60 messages of empty openings, whose refusals wait | 616 MiB | 14 MiB |

## Cause

A request was charged for the bytes that had come, and only until it had been read. But the decoder sets aside all that a message announces, and with huge pages that is
resident at once. It keeps a decoded message until the request ends. A handler keeps its question while it waits. And a byte of an HTTP body kept the whole buffer that it came in.

## Fix

Every request but a payer's stream is copied into one buffer, and is given to its handler only once it has ended. The call is charged for that buffer until its reply has left.
A request that is refused is dropped before its refusal waits.

## Cost

One more copy of each such request, whose time was not measured. A message that is too large is refused when it ends or passes 1 MiB, and no longer at its first bytes.
[Questions for many balances](se27-questions-for-many-balances.md) and [streams](se24-unread-streams-pass-the-budget.md) were mended later.

## Review

A second independent review read the fix, and took it out again after its tests had last been changed. All five failed, by 240 to 1,902 MiB of growth.

## Tests

`announcing_a_long_request_takes_no_memory_for_it`, `requests_that_are_never_ended_are_not_held_decoded`, `a_long_question_is_charged_for_as_long_as_it_waits`,
`a_request_is_not_kept_while_its_refusal_waits` and `a_body_that_comes_byte_by_byte_keeps_none_of_its_connections_buffers`
