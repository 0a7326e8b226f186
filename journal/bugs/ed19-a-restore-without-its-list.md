# ED19. An interrupted restore could leave a ledger without its list of settled receipts

## How it showed

**Found by** whom is not recorded.

It was found by reading, and shown by making the last write fail. The folder then held a ledger that could be started, without `settled.csv`. That is the only record of
what became of the payments that were in flight. A restore that was interrupted earlier left a folder of which a second run said that it "holds a ledger already", and other commands that it held none.

## Cause

The list was written after the file that marks a folder as complete.

## Fix

The list is written first, once the folder has been claimed. A second run says that the folder holds part of a ledger.

## Cost

A restore that fails can leave the list behind, without a ledger. The next one replaces it.

## Tests

`a_restore_that_stops_before_it_has_listed_the_receipts_leaves_no_ledger`

## Review

An independent review read the fix. Of two restores into one folder, only the one that has claimed it writes the list.
