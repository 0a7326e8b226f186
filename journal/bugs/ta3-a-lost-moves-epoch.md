# TA3. A lost move ended a bucket's statements

## How it showed

**Found by** two independent tests, also as TC1.

A rebuild lost a move, and the bucket then moved to another shard. A client that had heard of the first move could read no more of its statements.

## Cause

Both moves had one epoch, and a client's map gives way only to a higher one.

## Fix

A client forgets a home when that shard denies the stay. It forgets all homes when the roster notes a loss.

## Cost

After a loss, clients find moved buckets again, as they do when they start.

## Tests

- `a_statement_goes_on_when_the_epoch_of_a_lost_move_is_used_again`
