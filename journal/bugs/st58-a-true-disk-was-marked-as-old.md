# ST58. A halted member marked its true disk as old

## How it showed

**Found by** a second independent tester, on real processes, while testing [ST56](st56-another-folder-was-given-our-identity.md). The programs from before [ST52](st52-small-files-were-never-checked.md) did not have it.

Five members had halted on old disks. Their true disks were mounted over those while they ran. Each wrote the anchor that halts it onto its true disk,
and stopped for its log. After a start the committee was still halted, and said that its true disks were old. That happened in two runs with a shard, and one with the main shard.

A colleague's folder whose `identity` was cut short was also still given this member's, and the member then started on it.

## Cause

Small files were mended before the log was read back, in whatever folder had the path. ST56 went by `identity`, which is the same on every disk that a member has had.

## Fix

The log is read back first, which shows that its newest file is the very one in use. Only then are small files mended.

Until its scrub, a member can still write other files into a folder that has taken the place of its own, as it always could. The runbook now says never to do that.

## Cost

A member that loses `identity` and a part of its log within one pass stops, and its start [needs the operator](../../docs/operating/disks.md#a-folder-without-its-identity).
So does one whose folder is emptied or unmounted under it, if it writes a checkpoint or an archive file there before it stops. That is as it was before ST52, and was seen with both.
Nothing is mended while the log cannot be read, which has an alarm.

## Tests

- `small_files_are_mended_only_beside_the_log_that_is_in_use`

The cases were run again on real processes. All three committees served from their true disks, and the colleague's folder was refused.
A lost `identity` beside a sound log was still written again at each of five members.

A third independent tester mounted true disks under halted members in nine runs. Each committee served again, though in most the old members had written a checkpoint or their `lineage` there.
Copying true disks *over* the old folders leaves `missing-anchor` in place. Unless a checkpoint is past that anchor, all five then stayed halted, as they did before ST52. That is [ST67](st67-true-disks-copied-over-old-folders.md).
