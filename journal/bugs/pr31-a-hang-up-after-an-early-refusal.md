# PR31. After an early refusal, a node could hang up without saying so

**Found by** the check of the promises. No answer was wrong: the next call on that connection got none.

## How it showed

[The check of 61dc8030](../runs/results/promises-61dc8030.txt) reported D64 broken in `unknown_fields`: "an unknown word was passed over". `GET /v1/shards/0/feed/events?at=1` got no answer from shard-0-3, and failed after 0.17 ms.
It went over the connection on which that node had refused `POST /v1/payments?dry_run=true`, 0.1 s before. The story's other 19 calls were refused as they should be.

## Cause

**The record shows no word that was passed over.** Both the system and the check have a part.

- **The system.** An unknown query parameter is refused before the body is read. If the body had not arrived by then, the HTTP/1.1 connection was closed, and the refusal did not say `Connection: close`.
  The refusals of a token, a path, a method and a broken chunk did not say it either.
- **The check** takes any call for that stream which gets no answer from a live node for a stream that was wrongly opened, even one that failed at once.

The record does not keep the error, so the same two calls were sent to the same build:

| before the `GET`, on its connection | the `GET` was refused as `malformed` | the connection was closed |
|---|--:|--:|
| nothing | 100 | 0 |
| the `POST`, with its head and body in one write | 50 | 0 |
| the `POST` as the check sends it, in two writes | 34 | 16 |
| the `POST`, with its body 20 ms late | 0 | 50 |

A caller whose next call is a payment had to take it as unknown, and send it again, as after any lost connection.

## Fix

Every call over HTTP/1 passes `answer_http_1`, in the gateway's `port.rs`. It notes whether the body has been read to its end, and otherwise adds `Connection: close` to the answer, whatever that is.
To read the rest first would let a caller with no token hold a node's time and memory.

## Cost

Such an answer now ends its connection even if the whole body had come, so that caller connects again.

## Tests

In `tests/web/test_stale.py`:

- `test_a_refusal_that_comes_before_the_body_keeps_the_connection_or_says_close` fails without the fix.
- `test_any_answer_that_comes_before_the_end_of_the_body_says_close` fails without it in seven cases of eight. The library already said so of a head that it cannot read.
- `test_a_refusal_that_comes_after_the_body_keeps_the_connection` shows that no other connection is closed.

The story `unknown_fields` is unchanged, and held in one run of a test build with the fix, with `--patience 3` on a very busy machine.

An independent tester sent 150 early refusals, with short, long and late bodies, each followed by a read. All the reads were answered, and 5 were without the fix.
