# RE54. A `node.toml` that was made afresh had a retention that the operator had given up

## How it showed

**Found by** an independent tester, as what [RE18](re18-a-setting-that-came-back.md) had left.

The topology had `retention_blocks = 20`, and the operator's folder had no `node.toml` for a member, as after a backup of `operator/` alone. The command that needed the file wrote one with that retention, warned, and exited 0.
A member that was meant to keep everything would then delete its history for good, as in RE18.

## Cause

A missing file was made from the topology. But the operator can raise a retention, or take it out, in the nodes' files alone, so the topology does not tell what the member had.

## Fix

A file that is made afresh for a node that exists has the topology's settings, but no retention. The warning says so, and still shows the topology's number. `replace`, `relocate`, `dev` and
every command that follows a move made from another copy of the folder share that code. A new node still begins with the topology's retention.

## Cost

A member that should prune keeps everything until the operator adds its retention again, so its disk can fill. That raises an alarm and loses nothing.
A `node.toml` that is there, in an old copy of the folder, still has the settings of its day.

## Tests

`a_file_that_had_to_be_made_afresh_has_the_topologys_settings_but_no_retention` runs the commands. It failed without the fix.

## Review

An independent tester ran `replace` and `relocate` on a running ledger with a node's folder or file missing, and then `replace` from an old copy of the folder that had to follow that move.
Each of the three remade files had the topology's other setting and no retention, where the earlier program gave each a retention. The two that were started served. A file that was there kept its retention.
The test fails with the earlier program.
