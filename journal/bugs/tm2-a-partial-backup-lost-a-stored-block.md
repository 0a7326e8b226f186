# TM2. A partial backup lost a final block that the store had

## How it showed

**Found by** an independent test of the operator's tools.

A payment was final, and its shard lost its disks. The partial backup ended one block short, though a rebuild from the same store kept that block.

## Cause

Finality waits for a block's body to be stored, and its anchor follows later. The backup stopped at the first missing anchor.

## Fix

It takes the newest anchors from the main shard, as a rebuild does.

If the main shard is lost in the same moment, nothing that is left shows that block to be final.

## Tests

`a_final_block_is_saved_though_the_store_has_yet_to_get_its_anchor`
