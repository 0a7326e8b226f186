# PR31. After an early refusal, a node can hang up without saying so

**This bug is open.** No answer is wrong: the next call on that connection gets none.

## How it showed

[The check of 61dc8030](../docs/results/promises-61dc8030.txt) reported D64 broken in `unknown_fields`: "an unknown word was passed over". `GET /v1/shards/0/feed/events?at=1` got no answer from shard-0-3, and failed after 0.17 ms.
It went over the connection on which that node had refused `POST /v1/payments?dry_run=true`, 0.1 s before. The story's other 19 calls were refused as they should be.

## Cause

**The record shows no word that was passed over.** Both the system and the check have a part.

- **The system.** An unknown query parameter is refused before the body is read. If the body has not arrived by then, the HTTP/1.1 connection is closed, and the refusal does not say `Connection: close`.
  Other refusals that come before the body probably do the same, and were not tried.
- **The check** takes any call for that stream which gets no answer from a live node for a stream that was wrongly opened, even one that failed at once. It can do so again.

The record does not keep the error, so the same two calls were sent to the same build:

| before the `GET`, on its connection | the `GET` was refused as `malformed` | the connection was closed |
|---|--:|--:|
| nothing | 100 | 0 |
| the `POST`, with its head and body in one write | 50 | 0 |
| the `POST` as the check sends it, in two writes | 34 | 16 |
| the `POST`, with its body 20 ms late | 0 | 50 |

A caller whose next call is a payment must take it as unknown, and send it again, as after any lost connection.

## What was tried

No fix has been tried, and the story is unchanged. Such a refusal could say `Connection: close`. The story should look at the stream's status line, on a new connection.

## Tests

`test_a_refusal_that_comes_before_the_body_keeps_the_connection_or_says_close`, in `tests/web/test_stale.py`, is expected to fail.
