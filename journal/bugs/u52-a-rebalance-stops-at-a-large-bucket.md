# U52. A rebalance stopped at a bucket that is too large to move

## How it showed

**Found by** an independent reading of the manual.

By reading: every run chose the same bucket, and failed.

## Cause

The plan follows only from where the buckets are.

## Fix

A bucket that is refused as too large is left out of the run's later plans. Such a bucket still cannot move.

## Tests

`another_bucket_goes_in_the_place_of_one_that_cannot_move`
