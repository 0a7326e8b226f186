# TB1. A period that had ended later gained lines

## How it showed

**Found by** an independent test of clients and connectors.

A statement that was read just after its end lacked a payment, and so did the next period. With no fault, 5 of 2,357 lines were in no period.

## Cause

A piece gets its time when it is proposed, but a read waited only for what was committed.

## Fix

If no record since the period's end has been applied, a member answers only once it has applied all of its log. Within a minute of the end, only the leader answers.

## Cost

For that minute, such a read on an idle shard must reach the leader. A period that ends within the next second waits for its end.

## Tests

`a_period_is_not_given_while_a_payment_with_an_earlier_time_is_on_its_way`
