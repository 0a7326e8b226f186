# U29 and TA4. One payer took all of a shard's holds, and holds at once passed the limit

## How it showed

**Found by** a reading of the code, and two independent tests.

With a limit of 2,000, a token for one account placed them all, and another payer got 429.

## Cause

The leader compared only the applied holds of the whole shard with the limit.

## Fix

It counts pending holds too, and deals a payer a slot only while that payer has fewer than are left.

## Cost

One payer can have half of the limit. An owner of some twenty accounts can still take it all.

## Tests

`one_payer_gets_half_of_a_shards_holds_however_many_it_asks_for_at_once`
