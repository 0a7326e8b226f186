# ST59. A refused node told its operator to empty what could be the last copy

## How it showed

**Found by** an independent tester, on real processes, together with [ST52](st52-small-files-were-never-checked.md).

All five members of a shard had sound logs and no legible `identity`. Each said `empty it, and the node will catch up from its peers`.
To obey all five would have destroyed the shard, and no page said how to write the file again.

## Cause

The message assumed that the colleagues were healthy. A node that refuses to start cannot know that.

## Fix

Only words changed. The message says to delete nothing, and advises a new, empty folder only beside a leader and three healthy members.
For every other case the runbook has [steps that write the file again](../../docs/operating/disks.md#a-folder-without-its-identity).
Other advice to use an empty disk now says to keep the old one, or to prefer it.

## Cost

None.

## Tests

No test pins the words. A second independent tester followed both ways on real processes: with five refused members, and with two beside three healthy ones.
Each time all five became healthy, with the same balance and feed as before.
