# SE29. Streams that were left unread stopped every other call on their connection

## How it showed

**Found by** an independent review of [SE24](se24-unread-streams-pass-the-budget.md).

An independent review of [SE24](se24-unread-streams-pass-the-budget.md) filled two streams and read neither. After the node had given up on them, no other call on that connection could send its request.

## Cause

Since SE24, the window for a stream's requests opens only as its handler takes them. When the handler ended, those that waited were dropped and their window stayed shut.
The library opens it once the stream has closed, which it does not while its last answers wait.

## Fix

Dropping a stream's requests opens their window (`gateway/src/inlet.rs`).

## Cost

None.

## Tests

`streams_that_are_left_unread_give_their_connections_window_back`, which failed before the fix.

## Review

An independent review read the fix against the library's accounts. The library opens no more than a stream has in use, so nothing is given back twice, whichever of the queue and the stream is dropped first.
