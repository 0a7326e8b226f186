# K48. A retired main key stopped a channel for good

## How it showed

**Found by** the review of [new keys](../decisions/187-new-keys.md), by reading.

A lying leader logs a true anchor with a retired key's signature, just before that key is struck. No destination then takes the block's receipts, or any later ones.

## Cause

Receipts kept the certificate that their leader had logged.

## Fix

Each member that holds such receipts asks the main shard for its own certificate of the same block, and puts that in their evidence.

At first that came only from the shard's last 32 anchors, so a liar could log its own just before the true one was dropped. At level 4 a member also asks for the main block in the main members' archives.

## Cost

Two new messages, which an earlier release cannot read. So below level 4 the 32 anchors are still the limit. At level 4 the limit is how long main members keep the record on their disks.

## Tests

`a_leader_cannot_leave_receipts_with_the_signature_of_a_retired_main_key`, `at_level_4_receipts_are_mended_although_the_main_shard_has_dropped_their_anchor`, whose twin for level 3 is expected to fail. Each has one member, and no whole ledger was attacked.
