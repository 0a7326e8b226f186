# CL16 and ED6. A copy of the operator's folder started a used committee again

## How it showed

**Found by** an independent review of 38db579 (CL16). Who found ED6 is not recorded.

All nodes started on empty folders, and `kedge bootstrap` ran from a backup that was made before the first start. The ledger began again
under the same id, and denied final payments (CL16). Two more ways led there (ED6): `kedge admit` from a copy that was made between
`prepare` and `admit`, and a `bootstrap` that had failed after a committee had taken its word.

## Cause

The folder recorded which committees had started, after they had. A missing record was taken to mean that one never had.

## Fix

The folder now records which committees have *not* started, in `operator/unstarted`, with its own inode and time of birth, so that the list
is void in any copy. `init` and `admit` add to it, and a committee is taken off it before the word is given. Any other five empty disks need
`--never-started`.

That left the original folder after a copy had started the ledger, a snapshot of the operator's whole disk, and a false `--never-started`. So
each member now keeps a mark outside its data folder, `state/has-run` in its node's folder. It is synced when the member's log first has an entry, before
that is acknowledged, and names the ledger, so that one from before a restore does not count. A member with the mark ignores the word. The command hears all five
members first, and refuses if any has the mark, whatever its flags. A member that cannot write there says that it cannot tell. The unit in `deploy/` makes that one folder writable.

A backup that was put back into the original folder made the list valid again, so the list now names its own file's inode and time of birth too.

**What is left is open, and no fix is possible while `init` fixes the ledger's id.** [Drawing the id later](../decisions/096-a-second-bootstrap.md) was judged too costly. Let all five members of a committee have empty data folders and no mark, and let no other committee hold an anchor of theirs.
Every byte that any node can read is then as it was before the first start. The command must start them in that run, so it does in this one.

## Cost

Whoever runs `init` on one machine and `bootstrap` on another needs the flag. So does a second run, if the first was killed just as it gave
its word, and so does a committee with a member whose `state/` is read-only. A node now writes to one part of its own folder. To run the same
genesis again on purpose, delete the marks.

## Review

An independent review read the fix, and ran `bootstrap` and `admit` with `--never-started` by mistake beside two damaged disks, which lost
nothing. For what is left, each node could keep a mark in its configuration folder. That was not built: the unit in `deploy/` makes that
folder read-only, and a mark would be lost whenever the folder is handed out again. The mark was built after that review.

A second review saw the three tests of the mark fail without it. It read `restore`, `replace`, `admit` and `relocate` for a mark that would stand in their way, and found none.
The unit in `deploy/` has not been run with the mark.

## Tests

- `a_backup_of_the_operators_folder_does_not_start_a_used_ledger_again`
- `a_backup_that_is_put_back_in_place_does_not_start_a_used_ledger_again`
- `a_copy_from_before_an_admission_does_not_start_that_shard_again`
- `a_bootstrap_that_failed_after_its_word_was_taken_does_not_give_it_again`
- `the_original_folder_does_not_start_a_ledger_that_a_copy_has_started`
- `one_member_that_has_run_stops_a_false_word_that_its_committee_never_started`
- `a_member_that_can_keep_no_mark_is_bootstrapped_only_on_the_operators_word`

`a_false_bootstrap_is_noticed_though_no_shard_has_kept_an_anchor` shows what is left, and is expected to fail: the simulator's machines have no folder but their data.
