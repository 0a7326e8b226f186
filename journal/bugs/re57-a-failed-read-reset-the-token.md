# RE57. A failed read of `cluster.toml` put token 0 back into it

## How it showed

**Found by** an independent tester, by reading. A test then showed it.

A command that wrote the operator's `cluster.toml` again, and failed to read it just then, replaced the operator's token with token 0, and said nothing. That token may have been revoked.
Most such commands read the file earlier too, and stop if that fails, so for them it took a failure between the two reads.

## Cause

`Ledger::write_operator_files` took every error for a missing file.

## Fix

Only "not found" means that. On any other error the command fails, and leaves the file as it is.

## Cost

None.

## Tests

`a_cluster_file_that_cannot_be_read_does_not_get_the_first_token_again`, in `crates/cli/src/provision/mod.rs`, fails without the fix.

## Review

An independent tester ran `kedge renew`, `kedge replace`, `kedge prepare` and `kedge dev-grow` against a running ledger, with token 7 in `cluster.toml`. All succeeded, and the token stayed.
`renew` and `replace` also worked from a copy of `operator/` alone. With the file cut short, `renew`, `prepare` and `dev-grow` failed and changed no file, as they did before the fix.
A failure between the two reads was not tried on real processes.
