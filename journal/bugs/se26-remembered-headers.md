# SE26. A caller with no token could make each connection hold over a megabyte

## How it showed

**Found by** whom is not recorded.

A caller made 107 calls on each of 300 connections. It asked the node to remember each call's path, and followed each with 16 KiB that HTTP/2 ignores.
The node grew by 328 MiB. At the limit of 4,096 connections that would be over 4 GiB.

## Cause

HTTP/2 lets a connection remember 4 KiB of headers. The library keeps a remembered path as a slice of the buffer that it came in, as it did the frames of
[SE24](se24-unread-streams-pass-the-budget.md).

## Fix

A node's settings now ask for no remembered headers. Until a client has obeyed, the node keeps copies of them itself, and gives the library each header in full
(`gateway/src/forgetful.rs`). The first fix emptied the table in the client's stead, which was [not sound](se28-emptying-a-clients-table.md).

## Cost

Every call over HTTP/2 carries all its headers. Streams pay that once.

## Tests

`the_paths_that_connections_remember_hold_little_memory`, and those of [SE28](se28-emptying-a-clients-table.md).

## Review

An independent review got round the first fix in two ways, and found a real client that it turned away. It replaced that fix.
