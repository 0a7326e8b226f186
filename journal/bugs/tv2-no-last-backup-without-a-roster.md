# TV2. A rolled ledger's store gave no last backup

## How it showed

**Found by** an independent test of the fixes.

A ledger of 249b0461 ran this build, had no backup, and lost every node. The store was whole, and `kedge backup` wrote nothing.

## Cause

A backup needed a signed roster, and that release kept none in the operator's folder.

## Fix

The backup also seeks one in the main shard's stored blocks and local data folders. Failing that, a partial backup takes the roster of the genesis, and says that its money has no code. The audit still refuses it if a later shard or currency holds money.

## Test

`the_store_gives_a_last_backup_though_the_operator_has_no_roster`
