# TT7. `kedge admit` took a shard that ran an old build

## How it showed

**Found by** an independent test of the core.

New machines still had 249b0461. They were admitted to a ledger at level 4, which cannot be undone. After a restart of the main shard, nothing became final until they were upgraded.

## Cause

Only `kedge upgrade` compared a node's build with the level.

## Fix

Both commands pass `ensure_has`, and `admit` does so before its amendment.

## Tests

It was checked by hand with a build of 249b0461.
