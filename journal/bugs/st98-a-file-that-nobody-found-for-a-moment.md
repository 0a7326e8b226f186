# ST98. A file that no member found for a moment is called lost until one restarts

## How it showed

**Found by** an independent tester, on real processes, in one run of eight.

The data folders of all five members were out of reach for 0.1 s, while each was asked for an old outcome. 15 s later all five answered `not_kept`, and had the alarm
`no member has records`, though every file was intact. That answer is false. It lasted until one member restarted. In the simulator it happens every time.

## Cause

An open that fails with "not found" makes `Catalog::drop_file` forget the file, and a running member never looks for it again. Other failed reads are tried again ([ST7](st7-failed-read-erases.md)).
What is left of [ST93](st93-files-out-of-reach-were-erased.md) has the same cause. This case needs no retention.

## Fix

Upkeep looks again for each file that was not found, and takes it back. Blocks that all five lack are unavailable, and not `not_kept`, until the operator signs their loss. See [journal 104](../decisions/104-signed-retention.md).

## Cost

None.

## Tests

`a_file_that_nobody_found_for_a_moment_is_read_again` fails without the fix. `one_restart_brings_back_a_file_that_nobody_found_for_a_moment` defends the runbook's step.
