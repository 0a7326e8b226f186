# TL6. A dismissed custodian's exchange paid one side

## How it showed

**Found by** an independent test of earlier fixes.

After `kedge teller dismiss`, an exchange whose payee was closed on the way ended `partly_returned` at level 4.

## Cause

Only a lane with the right to freeze made binding legs.

## Fix

So does any request that is two payments in two currencies, of which a till pays one.

## Cost

Whoever has a dismissed custodian's key can pay a closed account on another shard in that way. Only an officer can open a till, so no ordinary owner can.

## Tests

`a_dismissed_custodians_exchange_pays_both_sides_too`
