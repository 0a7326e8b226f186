# K45 and RV16: a lost block stopped payments by key for a week

- **Found by:** the known issues, and an independent test of recovery.
- **How it showed:** After a signed loss, members with new disks lacked its keys, and had no alarm. With the fourth, every payment by key got 503.
- **Cause:** Members fetch blocks and never rows, and nothing said that rows were missing. The only way on was a shorter window, which forgot all older keys too.
- **Fix:** From level 4, a member copies a lost block's rows of keys from two colleagues that agree, and is not healthy until it has asked. One that gets none has an alarm. `accept-loss --with-keys` signs that the keys are given up, and lookups then search on both sides of the loss. A plain signed loss does not do that, since it would let a repeat pay twice without the operator's word.
- **Cost:** It takes level 4. The member stays healthy beside its alarm, so that a ledger can still be rolled to that level. Each colleague reads a whole run of its index to answer.
- **What is left:** If no index has the rows, and a bucket moved within the lost blocks, buckets that have moved twice or more still wait. Such a bucket may have arrived there, from any shard, and this shard's disks are the same whichever that was. Asking every other shard might find it, and was not built. Losses in which the map did not change are passed over.
- **Test:** `lost_keys_raise_an_alarm_until_they_are_given_up_and_older_keys_still_count`, `new_disks_copy_the_keys_of_lost_blocks_from_their_colleagues_indexes`, `an_account_that_moved_twice_before_a_loss_pays_by_key_once_the_lost_keys_are_given_up`. `below_level_4_new_disks_copy_the_keys_of_lost_blocks` and `an_account_whose_second_move_is_lost_pays_by_key_once_the_lost_keys_are_given_up` are expected to fail.
