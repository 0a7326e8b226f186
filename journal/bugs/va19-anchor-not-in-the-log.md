# VA19. A checkpoint with an anchor that the log lacked stopped a shard

## How it showed

**Found by** an independent review of 38db579.

A leader kept one anchor out of the log, sent a colleague a true checkpoint of that block, handed it the lead, and was switched off. The
other three members stayed at block 15 while the new leader went on, and after 32 blocks nothing more became final.

## Cause

A checkpoint is placed at a block's seal, but brings that block's anchor. The new leader took the log to have that anchor too, and proposed
only later ones, which its colleagues ignored as out of turn.

## Fix

Each member keeps the last block whose anchor the log has. A block's header vouches for that number, so a checkpoint cannot lie about it.
Anchors are proposed and taken, and blocks are endorsed, by that number.

## Cost

A shard's checkpoint is version 4, and headers commit to one more number. So a data folder of the earlier version cannot be replayed: back
the ledger up, and restore it.

## Tests

`a_checkpoint_with_an_anchor_that_the_log_lacks_does_not_stop_its_shard`.

## Review

An independent review read the fix, and found no fault. The number is under the seal's hash, which is checked whenever a checkpoint is read.
