# R3. A backup lacked an acknowledged payment in a second currency

## How it showed

**Found by** a reading of the code, and then reproduced.

With finality stalled, a payment of 100 euros was acknowledged. A backup then exited 0, and the payee had nothing in it.

## Cause

The backup looked for unanchored records in the plain feed, which hides other currencies, freezes and new owners. Balances at a time waited in the same way.

## Fix

It reads the whole feed.

## Cost

None.

## Tests

`no_backup_is_made_without_an_acknowledged_payment_in_a_later_currency`
