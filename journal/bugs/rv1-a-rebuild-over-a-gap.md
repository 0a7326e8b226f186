# RV1. A rebuild said that nothing final was lost, though the store lacked final blocks

## How it showed

**Found by** an independent test of backups and rebuilds.

A shard was lost while the store caught up after an outage. The rebuild fenced the old committee and exited 0, with 366 blocks lacking.

## Cause

It looked only at the blocks after the newest base.

## Fix

Before the fence it reads the earlier blocks too, and names the first gap. It goes on once the blocks are back, or their loss is signed. Of the blocks that three members had read back, it reads only the newest 16,384, since a whole history can take days. Damage to an older one is found only by a scrub.

## Cost

A rebuild reads up to 16,384 more blocks. That was not timed.

## Tests

`a_rebuild_fences_nothing_while_the_store_has_a_gap_or_a_new_member_would_have_no_store`
