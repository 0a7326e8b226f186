# CR3. A leader that could not write its archive kept the lead

## How it showed

**Found by** an independent test of committees and moves.

With a hung archive file or a full quota at its leader, a shard refused every order. All five members were called healthy.

## Cause

Leadership looked only at the log's writes and the free space.

## Fix

The archivist times how long blocks have waited with none written, whatever the cause. After 10 s the member raises an alarm, and asks not to lead.

## Tests

`a_leader_whose_archive_hangs_says_so_and_passes_the_lead_on`
