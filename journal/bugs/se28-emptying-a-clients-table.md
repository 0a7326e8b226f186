# SE28. Emptying a client's table of headers turned honest clients away, and could be evaded

## How it showed

**Found by** an independent review of [SE26](se26-remembered-headers.md).

An independent review attacked the first fix of [SE26](se26-remembered-headers.md), which was never released.

- The HTTP client of Go 1.19, which Debian 12 ships, needed 200 connections for 200 calls. Sixteen callers that shared a client had not made 200 calls each in a minute.
- Headers of over 16 KiB closed the connection, where they had been refused with 431.
- With no token, 300 connections made a node grow by 305 MiB after one frame with false padding, and by 165 MiB with promises of a push.

## Cause

The node added a byte to a client's headers, which told the HTTP/2 library to empty its table. Go's client ignores the setting that allows no table, and went on using its own.
A full frame had no room for the byte. A frame that claimed a byte too much of padding hid it. And the library remembers the headers of a `PUSH_PROMISE` that it then finds malformed.

## Fix

The node keeps the table itself, as copies, and gives the library every header in full (`gateway/src/forgetful/table.rs`). That ends once a client has acknowledged the settings
and emptied its table itself, after which its bytes pass untouched. Until then, a `PUSH_PROMISE` or a malformed block closes the connection.

## Cost

A connection may hold about 20 KiB of copies, and 80 KiB of headers that have not ended. A client that never empties its table has all its headers copied, whose time was not measured.

## Tests

- `a_client_that_ignores_the_size_of_the_table_is_still_served`
- `false_padding_does_not_have_a_connection_remember_paths`
- `promises_of_a_push_do_not_have_a_connection_remember_paths`
- The three of `forgetful/tests.rs`, of which one has a real encoder send 3,000 calls.

The first three failed before the fix. After it, Go 1.19, grpcio, curl, Prometheus, Chromium and Node.js were all served. So were frames that came a byte at a time,
with padding, with priorities, and with their headers cut at every byte. No node panicked at 2,000 connections of random frames, and a flood of resets had its connection closed.

## Review

An independent review read the parser against RFC 7541 and RFC 9113, and against the library's decoder. A separate model of a client's table, with exact sizes, changes of size and the longest
Huffman codes, agreed with it on 900,000 random blocks. Six million blocks of noise caused no panic. A client that recalls an entry which it has itself dropped may be given that entry, and not an error.
Spelling headers out let a few bytes cost a great deal, which is [SE36](se36-bursts-of-long-headers.md).
