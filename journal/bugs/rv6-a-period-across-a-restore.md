# RV6. A statement whose period began before a restore was cut with no sign

## How it showed

**Found by** an independent test of backups.

A statement since 2020 had one of its three lines, and `begins_at_restore` was false. A period that ended before the restore gave an empty CSV.

## Cause

The flag was set only for a statement with no `since`, and a CSV has no place for it.

## Fix

Such a period is refused, by the rule of [RV2](rv2-balances-from-before-a-restore.md). The error names the time to ask from.

## Cost

A caller that asked for such a period got its later part, and now has to ask for that part.

## Tests

`balances_statements_and_events_of_a_time_before_the_restore_are_refused`
