# TY2. A rebalance fetched each bucket twice

## How it showed

**Found by** an independent test of the fix of [K35](k35-a-liar-stages-invented-accounts.md).

With `block_operations = 16384` and two of the source's followers down, accounts were frozen for 30 s, against 1 s before that fix.

## Cause

A bucket's size was asked for when its parcel came. The parcel was thrown away meanwhile, and the next member was asked, which cost 400 ms for each dead one.

## Fix

The parcel waits for the sizes, and its member keeps its turn.

## Tests

`a_parcel_that_comes_before_its_buckets_size_is_not_fetched_in_vain`
