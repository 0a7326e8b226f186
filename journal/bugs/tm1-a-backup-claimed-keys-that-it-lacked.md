# TM1. A backup claimed keys that a signed loss had taken

## How it showed

**Found by** an independent test of the operator's tools.

All five archives lost a file, and the operator signed that loss. The next backup called its list of keys whole, and after the restore three resends paid again.

## Cause

A gap at the first block that the backup read was always taken for a key window that had moved on.

## Fix

The backup asks where the window begins now. A gap within it marks the list as partial, so the restore warns, and the manual's stricter rule for resends applies.

Those keys are still in the members' indexes, which no question lists. So a caller that ignores that rule can still pay twice.

## Tests

`a_backup_that_lacks_the_first_blocks_of_the_key_window_does_not_claim_every_key`
