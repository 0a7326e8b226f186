# ST67. A halted committee stays halted if its true disks are copied over its old folders

**Open.**

## How it showed

**Found by** an independent tester, on real processes, while testing [ST58](bug-st58-a-true-disk-was-marked-as-old.md), and repeated by another. The programs of 898926de have it too.

A shard's five members were started on old disks, and halted, as they should. They were stopped, and each true disk's files were copied into the old folder with `cp -a`.
All five stayed halted, and still said that their disks were old, which was now false. It does not happen if a checkpoint on the true disks is past the anchor that was missing.

The shard serves nobody meanwhile. In a run where the true disks replaced the folders whole, it served again.

## Cause

A member that halts keeps the anchor in the file `missing-anchor`, so that a restart does not lift the halt. A true disk has no such file, so the copy leaves it in place.
The halt ends once the member has applied the anchored block. But that block is only in the log, which is applied once a leader commits it, and a halted member does not lead.

With that one file deleted after the copy, the committee served. That is no remedy, since other old files may be left too.

## Fix

None has been tried. [The runbook](../docs/runbook.md#a-committee-has-gone-back-in-time) says never to copy over an old folder.

## Tests

`a_committee_serves_again_once_its_true_disks_are_copied_over_the_old_folders`, in `crates/lab/src/sim/scenarios/rollback.rs`, is expected to fail. It puts only `missing-anchor` on the true disks.
`a_committee_serves_again_once_its_true_disks_replace_the_old_folders` is the same story without that file, and passes.
