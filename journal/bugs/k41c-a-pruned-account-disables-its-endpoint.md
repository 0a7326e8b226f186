# K41c. One account's pruned events disabled its whole endpoint

## How it showed

**Found by** a reading of the fix of [K41](k41-a-mended-endpoint-stays-disabled.md), and then reproduced.

An account was set aside for longer than the ledger kept its events. Once the relay restarted, no account got an event.

## Cause

Any lasting error of that account's reader ended the endpoint's task.

## Fix

The account now stays behind, and the others go on. The log names it, the endpoint counts as disabled, and the cursor stays before the gap until an operator moves it.

## Cost

Until then, the account gets no later event and counts towards the 1,024 that may wait.

## Tests

`an_account_that_was_set_aside_until_its_events_were_pruned_holds_up_no_other`
