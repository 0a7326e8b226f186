# VA13. Credits did not get their quarter of a block

## How it showed

**Found by** an independent review of 38db579.

A receipt found no room in 30 s, while orders kept taking three quarters of each block. It needs `block_operations` below four times
`bundle_receipts`, which the defaults are not.

## Cause

A bundle may be as large as half a block. Orders that came straight after each seal left a quarter, and the inbox waits at a bundle that
does not fit.

## Fix

The leader proposes the credits that it has fetched straight after each seal, behind any move, and so before any order.

## Cost

At most one more entry in the log for each block. Credits still take no more than three quarters.

## Tests

`a_full_bundle_gets_into_a_block_though_orders_keep_taking_their_three_quarters`.

## Review

An independent review read the fix, and found no fault. Moves still begin their block, ahead of those credits.
