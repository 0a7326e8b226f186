# OP5. The manual's roll restarted nothing, and exited 0

## How it showed

**Found by** an independent test of upgrades and everyday commands.

`kedge roll --build 0.1.0` said `restarted 0 of 10 nodes` on a ledger of an earlier release.

## Cause

Three releases had the version 0.1.0, and a node that has the named version is skipped.

## Fix

The version is 0.2.0. A roll also refuses a name that fits both its own build and another that a node runs.

## Tests

`a_version_that_two_builds_share_skips_no_node`
