# U24 and K12. A restore undid freezes, new owners and payments that the store still had

**Part of this bug is open.**

## How it showed

**Found by** a reading of the manual, and then reproduced.

After a restore, a replaced key and a frozen account each paid 900. A payment whose payer never learned its end was in no books ([RE34](re34-an-unknown-end-took-the-funds.md)).

## Cause

A restore knew only its backup, and no backup could be made after the loss.

## Fix

The manual begins with [a last backup](../decisions/311-partial-backups.md), which reads the surviving shards and the object store.

## What is left

What only a lost shard knew is gone, so without a store both bugs remain for that shard's accounts. So they do for a change that was not yet final, and for an operator who restores an older backup. The manual's step 5 repeats such changes by hand.

## Tests

`the_object_store_keeps_what_was_done_since_the_last_backup_when_every_node_is_lost`
