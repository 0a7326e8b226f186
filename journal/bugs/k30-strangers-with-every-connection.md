# K30. Callers with no token could hold 600 MiB of a node

**Narrowed.**

## How it showed

**Found by** the arithmetic of [SE1's fix](se1-se16-memory-for-strangers.md). In a test, 4,000 connections that each left a reflection call unread made a node grow by 604 MiB.

## Cause

Each connection could hold one call, its reply and full buffers, and a node allows 4,096.

## Fix

At most 256 connections may be in use without having shown a good token. In use means a call, or over 24 KiB sent. The oldest gives way, so a new probe is always answered. The same test then took 42 MiB.

At first that was 8 KiB, which is less than the TLS record that holds a token. An independent test had 344 of 600 callers with good tokens closed (TQ4).

## What is left

4,000 idle connections take 103 MiB. They look like honest callers whose first call is near, and after a failover those come by the thousand. `gateway.connections` bounds them.

## Cost

Beyond 256 such connections, the oldest is closed, even if it is a health check that stays open.

## Tests

- `strangers_that_use_every_connection_hold_little_memory`
- `strangers_that_leave_every_connection_idle_hold_little_memory` is expected to fail.
