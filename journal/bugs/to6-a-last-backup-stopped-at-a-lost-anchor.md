# TO6. A last backup stopped silently at one lost anchor

## How it showed

**Found by** an independent test of backups, as a lead.

The store had lost the anchor of an old block, and the main shard was gone too. The partial backup ended before that block, and said nothing of the later ones.

## Cause

A missing anchor was taken for the end of the shard.

## Fix

The backup looks for a later block. If there is one, it makes the anchors in between anew from the main shard's stored records. The replay takes no block without its anchor, so if those are gone too, the backup warns where it stops.

## Test

`an_anchor_that_the_store_has_lost_is_made_anew_or_else_the_backup_says_where_it_stops`
