# YF4. A restore undid an entry from before the time that it printed

**Found by** a tester of restores, at a675c9ba.

## How it showed

An entry waited twenty minutes for a stopped shard, and a backup with `--at` caught it there. The restore undid it, and sent callers back to 911 s after its request. So its payee was never paid.

## Cause

The time went by the records that the backup lacks, and not by the money that it has in flight.

## Fix

It goes back to where that money set out, in partial backups too. See [decision 845](../decisions/845-a-restore-says-only-what-it-knows.md#the-time-from-which-callers-resend).

## Cost

One more read for each shard. Callers resend, and keys are listed, from the start of such an outage. A backup with `--at` fails if an origin is pruned.

## Test

`test_a_restore_undoes_no_entry_from_before_the_time_that_it_prints`
