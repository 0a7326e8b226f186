# U29 and TA4. One payer took all of a shard's holds, and holds at once passed the limit

## How it showed

**Found by** a reading of the code, and two independent tests.

With a limit of 2,000, a token for one account placed them all, and another payer got 429.

## Cause

The leader compared only the applied holds of the whole shard with the limit.

## Fix

It counts pending holds too, and deals a payer a slot only while that payer has fewer than are left. Each payer could still halve what was left, so some twenty took it all. The last eighth is now only for payers with fewer than four holds.

## Cost

One payer can have half of the limit. Busy payers have seven eighths between them. It now takes 131,000 funded accounts to fill the default limit. Any fixed limit can be filled by enough payers, and a limit for each owner would be one for a whole custodian.

## Tests

`one_payer_gets_half_of_a_shards_holds_however_many_it_asks_for_at_once`, and `an_owner_of_a_hundred_thousand_accounts_leaves_a_hold_for_another_payer`

## What cannot be told

140,000 accounts, each with its own key, ask for four holds each. In one history they are as many honest payers, and each must be served while there is room. In the other one person has all the keys. The requests are the same, and the limit is what keeps a member within its memory. `an_owner_of_any_number_of_accounts_leaves_a_hold_for_another_payer` is expected to fail.
