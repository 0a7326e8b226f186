# CL16 and ED6. A copy of the operator's folder started a used committee again

## How it showed

All nodes started on empty folders, and `kedge bootstrap` ran from a backup that was made before the first start. The ledger began again
under the same id, and denied final payments (CL16). Two more ways led there (ED6): `kedge admit` from a copy that was made between
`prepare` and `admit`, and a `bootstrap` that had failed after a committee had taken its word.

## Cause

The folder recorded which committees had started, after they had. A missing record was taken to mean that one never had.

## Fix

The folder now records which committees have *not* started, in `operator/unstarted`, with its own inode and time of birth, so that the list
is void in any copy. `init` and `admit` add to it, and a committee is taken off it before the word is given. Any other five empty disks need
`--never-started`.

What is left is open. It cannot be told from a first start: the original folder after a copy has started the ledger, or a snapshot of the operator's
whole disk, with every data folder empty.

## Cost

Whoever runs `init` on one machine and `bootstrap` on another needs the flag. So does a second run, if the first was killed just as it gave
its word.

## Review

An independent review read the fix, and ran `bootstrap` and `admit` with `--never-started` by mistake beside two damaged disks, which lost
nothing. For what is left, each node could keep a mark in its configuration folder. That was not built: the unit in `deploy/` makes that
folder read-only, and a mark would be lost whenever the folder is handed out again.

## Tests

- `a_backup_of_the_operators_folder_does_not_start_a_used_ledger_again`
- `a_copy_from_before_an_admission_does_not_start_that_shard_again`
- `a_bootstrap_that_failed_after_its_word_was_taken_does_not_give_it_again`
- `the_original_folder_does_not_start_a_ledger_that_a_copy_has_started` shows what is left, and is expected to fail.

A false `--never-started` goes unnoticed in the same way if no shard has kept an anchor: `a_false_bootstrap_is_noticed_though_no_shard_has_kept_an_anchor` is expected to fail.
