# X3, X8. Reads of a period looked whole when they were not

## How it showed

**Found by** independent tests of period closes.

With three of a shard's clocks an hour slow, a statement up to now looked like that of a closed period, and then gained a line (X3). While a shard's finality was stalled, a balance at a time lacked a payment that the statement had (X8).

## Cause

Both answers were as the manual described them, but neither said which of the manual's cases it was.

## Fix

A statement with `before` has `is_closed`, which is asked before its lines are read. Balances at a time have `whole_before_us`. `kedge statement` and `kedge balance` show both. CSV has no place for a flag, so that of a period which has ended is unavailable until the period is closed. For a period that has not ended, the file's name or stderr says so.

## Cost

One more question to the account's shard for each page with `before`, and to every shard for balances at a time. While three of a shard's clocks are slow, the last period has no CSV.

## Tests

`testing/web/test_periods.py`
