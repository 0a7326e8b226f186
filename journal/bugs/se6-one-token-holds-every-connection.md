# SE6. One token could hold every connection of a node

## How it showed

**Found by** an independent review of 38db579.

With `gateway.connections` at 64, one `pay` token made 64 connections. Nobody else could connect, even after it was revoked.

## Cause

A connection that had once shown a token that can pay was never closed to make room, and nothing counted those by token.

## Fix

Such connections are a room of seven eighths of the limit, of which one token gets three quarters. Its further connections work, but can be closed
to make room. A revocation makes all of its connections so again.

## Cost

At a node that has all its connections, those beyond a token's 2,688 can be closed in mid-call. Their payments are then unknown.

## Tests

- `one_token_cannot_keep_another_from_connecting`
- `revoked_tokens_keep_nobody_from_connecting`

## Review

An independent review read the fix, and made 2,600 honest connections with one token, of which none was closed.
