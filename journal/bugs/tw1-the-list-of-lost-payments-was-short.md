# TW1 to TW4. A restore trusted its list of lost payments too far

## How it showed

**Found by** an independent test of the fixes of restores.

- TW1: `lost.csv` had 2 of a payout file's 40 lines.
- TW2: the store had been down for the last blocks. The restore warned of nothing, and a frozen account paid.
- TW3: the manual's short cut signed again a payment that had come back.
- TW4: a lost `old-keys.bin` could not be made again once the old store was gone.

## Cause

A file's batch is made of keyed requests, and the list left out all of those. The restore took blocks with no gap for all the blocks, and the manual built on that. The file of old keys can now depend on the store.

## Fix

The list has a batch's payments. The restore never says that it has read everything, only how far it got, and the manual has no short cut.

[TW2](tw2-a-restore-ignored-logs-and-deposits.md) and [TW4](tw4-old-keys-could-not-be-made-again.md) were fixed later.

## Tests

`the_restore_lists_every_line_of_a_lost_payout_file_and_says_how_far_it_has_read`
