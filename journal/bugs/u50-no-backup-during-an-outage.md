# U50. A backup saved nothing while any shard was down

## How it showed

**Found by** a reading of the journal.

A scheduled backup made nothing during an outage, which is when a loss is likeliest.

## Cause

It gave up unless it could hold every acknowledged payment.

## Fix

It then writes [a partial backup](../decisions/311-partial-backups.md) under another name, and still exits 1.

## Cost

The command takes longer to fail. It still saves nothing if a shard that is down is in no store and no earlier backup.

## Tests

Each test in `partial_backups.rs` checks the exit code and the name. Two check that the restore wants `--partial`.
