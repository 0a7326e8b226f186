# MO4, R11, KY7. Lookups needed blocks that could not matter, or waited for lost ones

## How it showed

**Found by** an independent test of the rules of money, a test of keys, and a reading of the code.

With a retention, a payment that was credited just after a move could never be refunded (MO4). After a signed loss, a refund got 503 for ever (R11). On an upgraded ledger that had pruned, a bucket that then moved twice could not pay by key (KY7).

## Cause

A deep lookup went on to the earlier home although the bucket had come by the block of the credit. Every miss in the index was called a passing one. One pruned block of the window hid all adoptions, also later ones.

## Fix

One function, `read_kept`, reads from after the last block that is gone for good, and says where that is. An adoption by the block of the credit names no earlier home.

## Cost

None. [OP2](op2-a-pruned-move-stops-keys.md) has the case in which the adoption itself is pruned.

## Tests

`a_deep_lookup_from_a_block_of_the_stay_needs_no_earlier_home`

`an_adoption_after_the_pruned_blocks_of_the_window_names_the_earlier_home`

`a_search_for_keys_goes_on_after_a_block_whose_loss_is_signed`
