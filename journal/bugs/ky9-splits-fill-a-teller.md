# KY9. One payer's splits filled a whole teller

## How it showed

**Found by** an independent test of keys and tellers.

17,000 splits waited for a stopped shard, and every other payer got 429.

## Cause

The teller's room counted legs, while a payer's and a shard's counted payments. Refused transfers also kept their room until their batch ended.

## Fix

All three limits have one weight. A refused task gives its weight back at once.

## Cost

One payer can have 1,024 splits of 64 legs waiting, where it had 16,384.

## Tests

`one_payers_splits_leave_room_for_another`
