# SE39. One token could take all of the gateway's buffers

## How it showed

**Found by** an independent review of [LI34](li34-callers-pass-the-budget.md).

An independent review of [LI34](li34-callers-pass-the-budget.md) found it by reading, and showed it on the limit alone, not with real processes.

## Cause

A token's share was checked only before each lease, whatever the size of that. A stream that is not read is charged up to 28 MiB at once for what it is owed. So a token that held 20 of the 48 MiB could take the rest,
and every other payer's long requests and busy streams were refused or broken off. With a low `gateway.pages` it could take every page, and so keep out all their calls.

## Fix

Pages and buffers are given only if they could have been taken one by one (`Room::take_within_share`).

## Cost

Three quarters of `gateway.buffer_bytes` must hold the longest reply.

## Tests

`one_large_lease_cannot_take_what_its_token_must_leave` finds nothing left without the fix.

## Review

An independent review checked the arithmetic and each caller, and found that two charges at once could get round it. That is [SE40](se40-two-large-leases-at-once.md).
