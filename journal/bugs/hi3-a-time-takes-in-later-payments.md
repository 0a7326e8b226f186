# HI3. Balances before a time held later payments

## How it showed

**Found by** an independent test of history.

While a shard was late to hear of its anchors, balances before a time had a later payment, and events from that time skipped it.

## Cause

The client passed over a record that its shard did not know to be anchored.

## Fix

The record's place is held against the cut itself, which is moved back until it has no such record.

## Cost

One more read for each block whose anchor the shard lacks.

## Tests

`balances_before_a_time_lack_a_later_payment_whose_shard_has_not_heard_of_its_anchor`
