# ST67. A halted committee stays halted if its true disks are copied over its old folders

[What was left](#what-is-left) has since been fixed, as [K47](k47-true-disks-from-just-after-a-seal.md).

## How it showed

**Found by** an independent tester, on real processes, while testing [ST58](st58-a-true-disk-was-marked-as-old.md), and repeated by another. The programs of 898926de have it too.

A shard's five members were started on old disks, and halted, as they should. They were stopped, and each true disk's files were copied into the old folder with `cp -a`.
All five stayed halted, and still said that their disks were old, which was now false. It does not happen if a checkpoint on the true disks is past the anchor that was missing.

The shard serves nobody meanwhile. In a run where the true disks replaced the folders whole, it served again.

## Cause

A member that halts keeps the anchor in the file `missing-anchor`, so that a restart does not lift the halt. A true disk has no such file, so the copy leaves it in place.
The halt ends once the member has applied the anchored block. But that block is only in the log, which is applied once a leader commits it, and a halted member does not lead.

With that one file deleted after the copy, the committee served. That is no remedy, since other old files may be left too.

## Fix

Each write to the log records how far the log had committed. A halted member now applies its log that far, with no word from a leader.

What lifts the halt has not changed: the member must have made the anchored block. It is then like any member that has started on that disk. It serves nobody until
the other committees have shown their newest anchors, and halts again if it lacks one. A member that is not halted starts as before.

## What is left

A disk shows that an entry has committed only with its next write. If all five stopped after sealing the anchored block and before any further write, the committee stays halted.
Applying the rest of the log would show that it holds the block. That was not done, because a leader may replace those entries, and a member cannot undo what it has applied.
[The runbook](../../docs/operating/disasters.md#a-committee-has-gone-back-in-time) still says never to copy over an old folder.

## Cost

A halted member replays its log at each start. No message or format has changed.

## Tests

In `crates/lab/src/sim/scenarios/rollback.rs`:

- `a_committee_serves_again_once_its_true_disks_are_copied_over_the_old_folders` fails without the fix.
- `disks_copied_over_halted_folders_serve_only_if_they_hold_all_that_is_final` leaves every other old file in place too, in a shard and in the main shard.
  Disks that hold the noted block and lack a later one halt again.
- `true_disks_from_the_very_moment_of_an_anchor_serve_when_copied_over_the_old_folders` is expected to fail.

The case was run again on real processes, with `cp -a`. A shard and then the main shard stayed halted over a restart on their old disks. After the copy each served, with the same balance
as before, and the audit passed. With the programs from before the fix, the shard stayed halted.

## Review

An independent tester ran eight rounds on real processes, under load: seven in a shard, and one in the main shard. Three had frequent checkpoints and a retention, and five had small log segments.
In each, old disks halted and stayed halted over a restart, and the committee served once its true disks were copied over them. Disks that held the noted block and lacked a later one halted again.
No member said that it was ready meanwhile. No acknowledged order was lost, and each audit passed. With the programs from before the fix, the shard stayed halted in two runs of three. In the third, a member had no `missing-anchor`, and the cause of that was not found.

In four more rounds, true disks were copied over only one or two folders, and ran beside the halted members. With three true disks in all, the shard then served, and had lost nothing.

The new flag of `halt_and_bring_back` leaves both earlier stories as they were.
