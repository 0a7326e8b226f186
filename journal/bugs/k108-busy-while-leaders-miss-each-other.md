# K108. An empty channel was busy while two leaders missed each other

## How it showed

**Found by** the fix of [LI5](li5-busy-for-ever.md), as its cost. Payments were declined as `destination_busy`, though their channel's receipts had been credited.

## Cause

The destination pulled from a follower. The source's leader heard only how many receipts were settled, every 2 to 10 s.

## Fix

Whenever it has credited more, the destination also tells that leader, by way of the follower.

At first the leader believed that only once it had noticed the lost link itself, which takes up to 10 s if nothing is paid the other way. Having it try the link at the first such word was built, and a payment was still declined. So it now takes the count at once, within [the bound on any unproved claim](k109-false-pulls-lift-a-limit.md).

## Cost

Two more small messages for each such pull. A lying follower of the source can now lift a channel's limit as far as a lying member of the destination could.

## Tests

`a_channel_whose_leaders_miss_each_other_is_not_busy_while_it_is_empty` and `a_channel_whose_leaders_have_just_lost_each_other_is_not_busy_while_it_is_empty`
