# TL11. At a hung store, a resend with a short timeout always got 504

## How it showed

**Found by** an independent test of clients. It came with the fix of [U27](u27-two-requests-with-one-digest.md).

With `timeout_ms` under 1,000, eight of eight resends of a settled transfer timed out.

## Cause

The comparison waited a second for the evicted block, and left no time to ask about the credit.

## Fix

It waits at most a quarter of the call's time.

## Tests

`a_short_resend_is_followed_to_its_credit_though_its_block_never_comes`
