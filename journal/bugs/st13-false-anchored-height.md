# ST13. One colleague could give a block a later anchored height

## How it showed

**Found by** whom is not recorded.

This was found while reading the check of refilled blocks. In the simulator, a liar put the anchor from a later cut beside a true
block. A member that refilled from it then said in its feed that the payment had become final at that later height.

## Cause

Every main block lists each shard's newest header, so an idle shard's last block has a valid anchor in many main blocks. The
refill took any of them.

## Fix

A refilled block's anchor must be the one of the main block that anchored it, as an anchor in the log already must.

## Cost

One more path of hashes is checked for each refilled block.

## Tests

- `one_colleague_cannot_give_a_block_a_later_anchored_height`

## Review

An independent review read the check, and found no fault.
