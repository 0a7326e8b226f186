# RE1. What an added shard kept was called pruned, and was paid again

## How it showed

**Found by** an independent review of 38db579.

On a ledger that had grown and had a retention, an account paid a file on an added shard, and was moved. The same command then paid the file again.
`kedge payment` said of a payment that was a second old that it was no longer kept.

## Cause

When a bucket's trail is pruned, the client asks every shard. It took the list from the roster of the genesis, until some node failed to answer.

## Fix

It reads the roster first.

## Cost

Those rare reads fail while the main shard is down. That is an error, and no longer a wrong answer.

## Tests

- `a_payout_that_an_added_shard_keeps_is_not_paid_again_after_a_move`
- `what_an_added_shard_keeps_is_not_called_pruned`

## Review

An independent review saw the test of the statement fail with the fix taken out. That test follows each `Pruned` cursor, since members prune while it reads.
Each must be further on, and the page must hold the payment, so it is stricter than one that followed a single cursor.
