# SE24. One `pay` token's streams can hold more memory than a node has

**This bug is open.**

## How it showed

A caller opened 24 streams of payments, each on its own connection, and left their answers unread. It then sent small frames, each followed by 16 KiB that HTTP/2 ignores.
The node grew by 742 MiB, where a member's whole budget is 400 MB. That is 31 MiB a stream, and a token may have 768. The test raises `gateway.unread_ms`.
By default such a stream ends after 10 s, unless its caller reads a little. Without the trick, 1,024 streams can hold 1.5 GiB, by arithmetic.

## Cause

A node holds a sender back by not reading its stream. Up to 1 MiB then waits in the HTTP/2 library, where no limit of the node's sees it, and each frame keeps the whole buffer
that it came in.

## What was tried

No fix was built. [Copying each request as it comes](bug-se23-requests-dearer-than-their-pages.md) mended all other calls, but it opens the window again, so a stream could then
only be broken off and never held back. Charging each stream for its worst case would leave room for a handful. The cure is for the library to copy small frames, or to let
its user decide when the window opens.

No payment is lost if a node runs out of memory, but the caller can do this at every node. Give `pay` tokens only to programs that you trust, and lower `gateway.streams`
to what they need. Revoking the token ends its streams.

## Tests

`the_streams_of_one_token_hold_less_than_a_members_budget` is expected to fail.
