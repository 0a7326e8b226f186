# SE30. An answer to `HEAD` could have a body over HTTP/2

## How it showed

**Found by** an independent review of [SE24](se24-unread-streams-pass-the-budget.md).

`curl --http2 --head` for a path that does not exist failed with `PROTOCOL_ERROR`, and not with 404.

## Cause

The router takes the body from an answer to `HEAD`, but the problem for an unknown path is written after that. The server for HTTP/2 sent whatever it was given.

## Fix

It sends no body in answer to `HEAD` (`gateway/src/http2.rs`).

## Cost

None.

## Tests

`no_answer_to_head_has_a_body_over_http_2`, which failed before the fix.

## Review

An independent review read the fix, and found nothing wrong.
