# TO6. A last backup stopped silently at one lost anchor

## How it showed

**Found by** an independent test of backups, as a lead.

The store had lost the anchor of an old block, and the main shard was gone too. The partial backup ended before that block, and said nothing of the later ones.

## Cause

A missing anchor was taken for the end of the shard.

## Fix

The backup looks for a later block. If there is one, it makes the anchors in between anew from the main shard's stored records.

If those are gone too, it lists the folder for the blocks' bodies. A header has the root of the state before it, so the later anchor vouches for them, and each is executed. A restore reads such blocks too.

## What is left

A backup holds evidence for each receipt in flight, and that takes its block's anchor. So it still stops before a block that has lost both its anchor and its main block, if a destination has yet to take that block's receipts. It also stops if two bodies fit. It then warns, and the restore lists the later payments and keeps the later freezes.

## Tests

- `a_last_backup_passes_a_lost_anchor_and_says_where_a_lost_block_stops_it`
- `a_last_backup_passes_a_lost_anchor_whose_receipts_are_in_flight` checks that the shorter backup is made, and is expected to fail for the later payment.
