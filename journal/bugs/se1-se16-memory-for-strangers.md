# SE1, SE16. A caller with no token could take all of a node's memory

## How it showed

**Found by** an independent review of 38db579 (SE1). Who found SE16 is not recorded.

One connection of half-sent health checks made a node grow by 1,110 MiB, and 16 connections of unread descriptions by 1,484 MiB (SE1).
With that mended, 300 connections that each sent questions behind an unread answer still made it grow by 398 MiB (SE16).

## Cause

Health and reflection need no token. They took messages of 4 MiB, and nothing counted their calls. A request that its handler had stopped
reading lay in its connection's window, which is 1 MiB, and a node allows 4,096 connections.

## Fix

Those services take messages of 1 KiB. A call without a good token is counted until its reply has left: each connection may have one, and the node 512 more.
One shared room would not do, because strangers could fill it and have a supervisor restart the node. Each such request is read as it comes, and is
broken off after 32 KiB. A token makes no difference to any of this.

## Cost

One reflection call can ask at most 128 questions. By arithmetic, strangers with every connection can still hold about 600 MiB. That was not run.

## Tests

- `half_sent_health_checks_hold_little_memory`
- `unread_descriptions_hold_little_memory_and_probes_are_still_answered`
- `questions_that_wait_behind_unread_answers_hold_little_memory`

## Review

An independent review read whether [the tricks that worked with a token](se23-requests-dearer-than-their-pages.md) work without one. They do not, since a stranger's messages
are of 1 KiB and are copied as they come.
