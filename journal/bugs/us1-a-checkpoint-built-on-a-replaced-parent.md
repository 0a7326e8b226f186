# US1. A checkpoint was built on a parent that had been replaced

## How it showed

**Found by** a sweep of the simulator at ce1a710b, in one of 3,250 harsh seeds: `kedge-lab sim --harsh --strict --seeds 91040118`.

A member's newest checkpoint was intact, but its state was not the anchored one. Such a member does not start again until its folder is emptied, unless a trial has replaced that checkpoint first.
It gives no wrong answer, because whoever reads a checkpoint checks it against the anchored root. It does cost one of the copies that a recovery counts on.

## Cause

A member can still be fetching a colleague's checkpoint when it has caught up from the log. In the seed it had heard of its need in the same moment as it installed the first one.

It wrote its own checkpoint at index 72, and then the fetched one, also of index 72, took that file's place. The committee had no use for it, so the member went on believing in its own.
The two have the same accounts, but their sweeps end at different buckets. The next checkpoint swept on from the end of one, and dropped the oldest layers of the other. The buckets in between were in no layer.

## Fix

A checkpoint names its parent by position and by the end of its sweep. `CheckpointDraft::inherit`, which every layered checkpoint passes, refuses a parent whose layers end elsewhere. The next checkpoint is then written whole.

Telling the member of the replacement would not do, because its next checkpoint may be planned already.

## Cost

One whole checkpoint after such a replacement. No format changes.

## Tests

- `checkpoints_load_though_a_fetched_one_has_taken_the_place_of_their_parent` fails as the seed did without the fix.
- `a_checkpoint_that_has_taken_the_parents_place_with_other_layers_is_not_inherited`

The seed passes with the fix, and fails with only that check taken out.
