# RE10. A loss of power could take a new key, a ledger's folder or a backup

## How it showed

**Found by** an independent review.

An independent review noted each sync that the operator's commands make, and compared those with what the commands had written. After exit 0, no sync covered:

- the name of the file that `kedge key new` had made. An account may be opened for its public key at once, and money there cannot be spent without the file;
- the folder that `kedge init` or `kedge restore` had made, which holds every secret of the ledger, and the nodes' folders in it;
- the folders that `kedge backup` had made on the way to its own, such as `backups/june` for `backups/june/monday`.

No machine's power was cut. Some file systems write a new name along with the file's first sync, and so hide this, but none promises to.

## Cause

Each file was synced, and mostly its folder. But a name is durable only once the folder that holds it is synced, and that goes for a folder's own name too.
A node's data folder has always been made so.

## Fix

`write_seed` and `ClusterFile::save` sync the file's folder. The commands sync the parent of each folder that they make. `kedge seed` syncs the folders of its file and of its links,
and the copy that it makes where it cannot link.

## Cost

One or two more syncs for each node's folder. `kedge key new` fails in a folder that it may write to but not read.

## Tests

- `a_key_outlasts_a_loss_of_power_once_its_public_half_is_shown`
- `a_ledgers_folder_outlasts_a_loss_of_power_after_each_command`
- `a_backup_and_what_is_restored_from_it_outlast_a_loss_of_power`
- `a_backup_that_is_killed_is_whole_or_absent` passed before too.

## Review

An independent review killed `restore`, `prepare`, `renew` and `replace` at each of their syncs, and ran each again. It found [RE12](re12-a-renewal-that-was-killed.md) and [RE13](re13-a-preparation-that-was-run-again.md).
A restore that is killed leaves a whole ledger, or part of one, which `restore` and `bootstrap` refuse: `a_restore_that_is_killed_leaves_a_whole_ledger_or_one_that_no_command_takes`. It cut no power either.
