# LD8. Events from a time before a restore began at the restore, with no sign

## How it showed

**Found by** an independent test of other reports' leads.

A page of events from such a time had the payment after the restore, and not the one before it.

## Cause

As for [RV2](rv2-balances-from-before-a-restore.md).

## Fix

The same rule refuses the time.

## Cost

A webhook endpoint whose `from` is such a time needs a later one, or `beginning`.

## Tests

`balances_statements_and_events_of_a_time_before_the_restore_are_refused`
