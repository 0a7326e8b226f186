# KY9. One payer's splits filled a whole teller

## How it showed

**Found by** an independent test of keys and tellers.

17,000 splits waited for a stopped shard, and every other payer got 429.

## Cause

The teller's room counted legs, while a payer's and a shard's counted payments. Refused transfers also kept their room until their batch ended.

## Fix

A shard's limit has the teller's weight, and a payer's counts legs. At first it counted metadata too, and an independent test of the fix showed that the largest batch then never fitted (TH4). A refused task gives its weight back at once.

## Cost

One payer can have 1,024 splits of 64 legs waiting, where it had 16,384.

## Tests

`one_payers_splits_leave_room_for_another`
