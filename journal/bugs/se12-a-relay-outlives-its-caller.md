# SE12. A stuck relay left its stream at the leader

## How it showed

**Found by** an independent review of 38db579.

A caller opened `Relay` at a follower, sent without reading until the node took no more, and left. The leader still had the stream 15 s later.

## Cause

The caller's messages were piped to the leader by a task of the shared connection. That task waited for a window, so it never saw that the caller had gone.

## Fix

A relay has a connection of its own, whose tasks end when its answers are dropped.

## Cost

Each relay costs a handshake, and one of the leader's connections. Clients relay only while they cannot reach the leader.

## Tests

- `a_relay_leaves_nothing_behind_at_the_leader_once_its_caller_has_gone`

## Review

An independent review read the fix, and found nothing. A relay is a stream, so [SE24](se24-unread-streams-pass-the-budget.md) applied to it.
