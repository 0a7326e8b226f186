# KY2. After a move, a split with a closed payee was partly paid

## How it showed

**Found by** an independent test of keys and tellers.

The answer was `partly_returned`, though the payee had been closed long before.

## Cause

The teller did not check a payee that its map put on the payer's shard. That map is a guess.

## Fix

Every payee of a split is checked.

## Cost

A split within one shard takes one more read. If its payee cannot be paid, it gets 404 with its key free, where it used to get 402.

## Tests

`a_splits_payee_is_checked_though_the_teller_takes_it_for_the_payers_neighbour`
