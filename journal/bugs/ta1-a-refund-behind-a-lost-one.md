# TA1. A refund that waited through a rebuild was not counted

## How it showed

**Found by** an independent test.

A payment of 100 had 190 refunded.

## Cause

A leg's refunds form a list, which is read up to its first gap. A refund took the place after one that was not final. The rebuild lost that one, and left a gap.

## Fix

A refund is written only once those before it are final.

## Cost

Refunds of one leg follow each other at the pace of finality, about one a second. [TJ4](tj4-refunds-waited-for-finality.md) has since removed that cost.

## Tests

- `a_refund_follows_one_that_is_not_final_only_to_the_same_committee`
