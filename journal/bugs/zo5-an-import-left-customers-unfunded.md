# ZO5. After a restore, an import exited 0 and left customers with nothing

**Found by** a tester of the operator's tools, at 4a168be5.

## How it showed

A backup caught accounts that an import had opened, and not yet funded. The restore froze them as `rekeyed`. Once the operator had given them to their last owners, the import called them done.

## Cause

The restore took the import's hand-over for the replacement of a key. And the import did not compare an account whose statement began after its opening.

## Fix

The restore knows the importer's key by its till in the same bucket, and leaves such an empty account as it is. A later freeze or second owner still counts. The import takes an account with no money and no nonce to have begun with 0, and fails for its line.

## Test

`an_import_funds_an_account_that_a_backup_caught_empty_or_else_fails`
