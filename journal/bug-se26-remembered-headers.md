# SE26. A caller with no token could make each connection hold over a megabyte

## How it showed

A caller made 107 calls on each of 300 connections. It asked the node to remember each call's path, and followed each with 16 KiB that HTTP/2 ignores.
The node grew by 328 MiB. At the limit of 4,096 connections that would be over 4 GiB.

## Cause

HTTP/2 lets a connection remember 4 KiB of headers. The library keeps a remembered path as a slice of the buffer that it came in, as it did the frames of
[SE24](bug-se24-unread-streams-pass-the-budget.md).

## Fix

A node's settings now allow no remembered headers. The library goes by that only once the client says that it has emptied its table, so the node says so in the client's stead,
in the first headers after the client has acknowledged the settings (`gateway/src/forgetful.rs`). A connection is closed if it sends headers more than 128 KiB in,
and has still not acknowledged them.

## Cost

Every call over HTTP/2 carries all its headers. Streams pay that once. A hostile connection can still keep the buffers of its first 128 KiB.

## Tests

`the_paths_that_connections_remember_hold_little_memory` and `the_table_is_emptied_in_each_block_until_one_that_is_sure_to_be_read`
