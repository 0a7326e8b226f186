# X10. A last backup lacked final payments, and did not say so

**Found by** a review of the code, at 4a168be5.

## How it showed

Every node was down, and the store was a stale copy. The backup said only that it had the newest state that was found.

## Cause

Only a running member knows a shard's last final block. A stale store looks just like that of a ledger that stopped there, and the command warned only when it knew of a later block.

## Fix

It warns whenever no running member vouches for a shard's end, with the time of the last saved block. The payments themselves cannot be found, but [callers are sent back to that time](zo6-resends-reached-past-the-keys.md), so they make them again.

## No more is possible

In one history the ledger stops, and the store has all of it. In another the store is copied at that moment, the ledger goes on, and only the copy survives. The command is given the same bytes in both. A refusal would leave the first with no backup, and a flag would be given in both, since the command already exits 1 and the restore needs `--partial`. `test_a_last_backup_from_a_stale_store_lacks_no_final_payment` is expected to fail.

## Test

`test_a_last_backup_from_a_stale_store_says_that_it_may_be_short`
