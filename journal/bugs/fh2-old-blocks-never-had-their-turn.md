# FH2. On a slow disk, a member stayed "filling history"

**Found by** CI on a saturated disk, in the frozen ledgers and in the check of keys ([751](../decisions/751-tests-that-raced.md)).

## How it showed

A member waited for "its archive to be checked and indexed" for over 120 s, and refused statements meanwhile. With 200 ms added to each sync of the index's thread, the frozen ledger `9ce1192c/holed` shows it every time. Its members indexed one block a second, and were healthy after 115 s. With no delay, 36 starts took at most 13 s.

## Causes

The first guess was a stuck member. There were two causes, and the idle ledger had only the second.

1. Old blocks were indexed only while the buffer had room. Under load, new blocks filled it during each slow write, so the old ones never had a turn.
2. A block that takes a quarter of the buffer was written as a file of its own, which costs about five syncs. The frozen ledger's buffer is 8 KiB, so that was every block.

## Fix

Between two writes, old blocks may add 1 MiB of rows even if the buffer is full, as long as half of all the room is left for new ones. A table that has two buffers waiting writes a whole stretch of blocks as one file.

## Cost

A member that catches up on a slow disk can hold four buffers of rows for each table, where its budget counts one. New blocks could already take eight.

## Test

`old_blocks_are_indexed_though_new_ones_fill_the_buffer_during_every_write`
