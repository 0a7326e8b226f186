# UA1b. A backup timed out on blocks that only one member kept

## How it showed

**Found by** a reading of the fix of [UA1](ua1-ua2-a-lone-keeper.md), and then reproduced.

Four members had pruned the first blocks that a backup read for their keys. It failed at its timeout, and left a partial backup.

## Cause

A page needs two members' word. The keeper was asked again and again, though no second word could come.

## Fix

To every witnessed read, what only one member keeps is now not kept (`Errand::note_failure`). That replaces the same rule in the read of events. The backup then takes those keys from the members' indexes.

## Cost

If no two indexes have the keys either, the backup lacks them, and its restore says so.

## Tests

`a_backup_takes_from_the_indexes_the_keys_of_blocks_that_only_one_member_keeps`
