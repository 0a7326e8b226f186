# SE36. Bursts of calls with long headers filled a node's memory, with no token

## How it showed

**Found by** an independent review of [SE28](se28-emptying-a-clients-table.md).

An independent review of [SE28](se28-emptying-a-clients-table.md) had 100 connections each send 1,000 calls in one write.

- Calls of 16 bytes, which recalled a long header four times, made a node grow by 1,514 MiB. Two megabytes had been sent. This came with SE28's fix, which was never released.
- Calls that named one of the standard's own headers 250 times made it grow by 1,013 MiB, on connections whose bytes passed untouched.

## Cause

No limit sees a call until its task has had a turn. Connections made tasks much faster than those were run, and each held its decoded headers meanwhile.

A connection's turn also ends only after so many reads of its socket. Spelling headers out made one read worth thousands, and by default a node has one thread for all its sockets.

## Fix

At most eight calls of a connection wait for their first turn. The next has it at once, in the connection's own task, so a refusal leaves nothing behind (`gateway/src/http2.rs`).
Spelled headers count against the connection's turn by their length (`gateway/src/forgetful.rs`). The two bursts then cost 26 and 57 MiB.

## Cost

With more than one of `runtime.workers`, the first steps of one connection's burst of calls are no longer shared among them. The time was not measured.
A stranger can still have up to 64 KiB of headers decoded for a few bytes, though only in its turn.

## Tests

- `bursts_of_calls_that_recall_long_headers_hold_little_memory`
- `bursts_of_calls_with_many_headers_hold_little_memory`
- `recalling_long_headers_leaves_other_tasks_their_turns`

All three fail without the fix.
