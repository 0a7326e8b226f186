# CL89. `kedge pay --stdin --salt` dropped the salt, and paid again

## How it showed

**Found by** an independent tester, on real processes.

`--stdin` says to send a line again with its `--nonce` and `--salt`. With both added, the command refused `--nonce`. With that taken out, it made a new payment, and exited 0.
`--ledger` was passed over too, and so was `--after-pruning` without a file.

## Cause

Those flags only *required* another. The parser waives a requirement whose target conflicts with an argument that was given.

## Fix

Each is named as a conflict. The command exits 2, and sends nothing.

## Cost

None.

## Tests

`a_flag_that_does_not_apply_is_not_passed_over`, in `crates/cli/tests/lines.rs`, fails without the fix.
