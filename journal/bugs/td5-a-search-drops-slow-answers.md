# TD5. A moved payer's old payment could not be refunded from a slow store

## How it showed

**Found by** an independent test of history.

With a store that took 400 ms, every try got 503.

## Cause

A search of all shards dropped each answer that took over a second, and asked afresh.

## Fix

Each round waits twice as long as the last.

## Cost

A silent shard holds a later round up for longer.

## Tests

`a_moved_payers_leg_is_found_at_a_former_home_that_takes_seconds_to_answer`
