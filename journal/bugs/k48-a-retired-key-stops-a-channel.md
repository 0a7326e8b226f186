# K48. A retired main key stopped a channel for good

## How it showed

**Found by** the review of [new keys](../decisions/187-new-keys.md), by reading.

A lying leader logs a true anchor with a retired key's signature, just before that key is struck. No destination then takes the block's receipts, or any later ones.

## Cause

Receipts kept the certificate that their leader had logged.

## Fix

Each member that holds such receipts asks the main shard for its own certificate of the same block, and puts that in their evidence. No message or format changes.

## Cost

The main shard keeps a shard's last 32 anchors. A member that does not hear of the retirement within so many blocks, or that restarts later with no checkpoint since, keeps the spoiled evidence. The destination then pulls from another.

## Tests

`a_leader_cannot_leave_receipts_with_the_signature_of_a_retired_main_key`. It has one member, and no whole ledger was attacked.
