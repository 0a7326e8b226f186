# TL3. A captured hold could not be read while its payee's shard was down

## How it showed

**Found by** an independent test of the fix for captures that come back.

A read of a hold that had been captured long before got 503.

## Cause

The read asked each payee's shard whether its leg had come back.

## Fix

A leg that has come back is a line of the payer's statement. After a second, the read also searches that, from the capture on, and gives whichever answer comes first.

## Cost

Such a read takes a second more, and a page for each 1,024 lines since the capture. It still gets 503 if the call's time is too short for those pages.

## Tests

`test_a_captured_hold_is_read_rightly_while_its_payees_shard_is_down`
