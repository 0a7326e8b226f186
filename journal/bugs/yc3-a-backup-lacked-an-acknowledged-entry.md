# YC3. A whole backup lacked an entry that was acknowledged before it began

**Found by** a tester of the operator's tools, at 594fa110.

## How it showed

An entry between shards was acknowledged, and `kedge backup` then exited 0. The restore gave its legs back, though the old ledger had paid them.

## Cause

The backup waited for the first shard's block. A restore credits a plain payment that is in flight, but cannot decide an entry.

## Fix

The backup notes which entries are in flight at that height, and waits for one at which none of those is (`backup/decisions.rs`).

## Cost

It reads the receipts in flight once more, and once for each height that it waits for.

## Test

`a_whole_backup_has_the_decision_of_an_entry_that_was_acknowledged_before_it`
