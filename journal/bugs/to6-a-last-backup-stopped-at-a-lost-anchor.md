# TO6. A last backup stopped silently at one lost anchor

## How it showed

**Found by** an independent test of backups, as a lead.

The store had lost the anchor of an old block, and the main shard was gone too. The partial backup ended before that block, and said nothing of the later ones.

## Cause

A missing anchor was taken for the end of the shard.

## Fix

The backup looks for a later block. If there is one, it makes the anchors in between anew from the main shard's stored records.

If those are gone too, it lists the folder for the blocks' bodies. A header has the root of the state before it, so the later anchor vouches for them, and each is executed. A restore reads such blocks too.

A backup held evidence for each receipt in flight, so it still stopped at such a block if a destination had yet to take its receipts. Now the audit of a partial backup takes a bundle with no anchor, if its shard was not read from its members. The bundle must fit its own header, and the anchored books of both ends fix its count and sum. **Cost:** nothing signed vouches for those receipts' payees, as nothing does for a partial backup's unsent receipts. Both commands warn of that.

## A bucket that has left a lost shard

No partial backup was made at all if the lost shard's last surviving state still had the bucket. Now the bucket's next shard is [saved as it was just before the arrival](../decisions/311-partial-backups.md#a-bucket-that-has-left-a-lost-shard), and so on for any bucket that this shard then handed over. Every other shard keeps its final payments.

## What is left

- A shard that is set back loses all its own later payments, not only that bucket's. Its feed has them, and the manual's steps make them again. Undoing only the bucket's records was designed, and not built.
- The backup stops, and warns, if two bodies with different records end in the same state. A state does not name the payees of receipts, so nothing that is left tells which was final.

## Tests

- `a_last_backup_passes_a_lost_anchor_and_says_where_a_lost_block_stops_it`
- `a_last_backup_passes_a_lost_anchor_whose_receipts_are_in_flight`
- `only_a_shard_that_is_unheard_needs_no_anchor_and_its_receipts_must_still_fit_their_block`
- `two_bodies_that_end_in_one_state_are_no_line_unless_they_did_the_same`
- `a_bucket_that_has_left_a_lost_shard_sets_back_only_what_came_after_it_and_resends_mend_that`
- `a_shard_that_took_in_a_lost_shards_bucket_keeps_its_other_accounts_later_payments` is expected to fail.
