# K108. An empty channel was busy while two leaders missed each other

## How it showed

**Found by** the fix of [LI5](li5-busy-for-ever.md), as its cost. Payments were declined as `destination_busy`, though their channel's receipts had been credited.

## Cause

The destination pulled from a follower. The source's leader heard only how many receipts were settled, every 2 to 10 s.

## Fix

Whenever it has credited more, the destination also tells that leader, by way of the follower.

## Cost

Two more small messages for each such pull. The leader believes them only once it has noticed the lost link itself, which takes up to 10 s if nothing is paid the other way.

## Tests

`a_channel_whose_leaders_miss_each_other_is_not_busy_while_it_is_empty`
