# X10. A last backup lacked final payments, and did not say so

**Found by** a review of the code, at 4a168be5.

## How it showed

Every node was down, and the store was a stale copy. The backup said only that it had the newest state that was found.

## Cause

Only a running member knows a shard's last final block. A stale store looks just like that of a ledger that stopped there, and the command warned only when it knew of a later block.

## Fix

It warns whenever no running member vouches for a shard's end, with the time of the last saved block. The payments themselves cannot be found, but [callers are sent back to that time](zo6-resends-reached-past-the-keys.md), so they make them again.

## Test

`test_a_last_backup_from_a_stale_store_says_that_it_may_be_short`
