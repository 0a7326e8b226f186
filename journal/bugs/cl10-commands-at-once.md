# CL10. Commands that ran at once lost keys, or made twins

## How it showed

**Found by** an independent review of 38db579.

Of eight `kedge key new` for one file, one that exited 0 printed a key whose secret another had overwritten. Of eight `kedge init`, five
exited 0 and left no usable ledger. Two `kedge prepare` handed out the same names and keys for different machines.

## Cause

Each checked that a file or a name was free, and then wrote it.

## Fix

A key's file, and `operator/`, are claimed by a creation that only one command can win. Every command that changes the operator's folder
holds a lock on it, and says so when it has to wait for another.

## Cost

Those commands take turns. The lock does nothing for two copies of the folder.

## Review

An independent review read the fix in the command, and found nothing to mend. It ran no new case for it.

## Tests

- `of_several_commands_that_make_one_key_file_only_one_succeeds`
- `of_several_commands_that_make_one_ledger_only_one_succeeds`
- `two_committees_that_are_prepared_at_once_get_names_of_their_own`
