# A freeze was refused as not allowed, just after a move

## How it showed

**Found by** the simulator, on seed 1668.

A teller answered `NotAllowed` for a change of its custodian's own account.

## Cause

Between the lookup and the batch, the teller came to hold another home for the bucket. It then saw no lane on the cleared shard, and sent the request by the account itself, which has no rights.

## Fix

A request whose bucket no longer has the cleared home is looked up again.

## Cost

One more lookup in that race.

## Tests

None fixes the order. The seed showed it at 9c424964.
