# TJ4. Refunds of one leg went at one a second

## How it showed

**Found by** an independent test of earlier fixes.

Of 30 refunds of one leg that were sent at once, 19 to 25 got 503 with no fault. With the main shard paused, so did a second refund, and a release of a captured hold.

## Cause

The fix of [TA1](ta1-a-refund-behind-a-lost-one.md) had each such write wait until what it rests on is final.

## Fix

A write names the block that it rests on, and is signed only for the committee that made that block. Members skip a batch that was signed for another, and a committee loses only the end of its log. So the write never outlasts the block. Only after a rebuild or a move does it wait for finality.

## Tests

`a_refund_follows_one_that_is_not_final_only_to_the_same_committee`, which replaces the test of TA1, and `a_capture_that_is_to_be_declined_is_not_sent_if_the_end_of_its_hold_is_lost`
