# K41b. One event's long `Retry-After` held up every account

## How it showed

**Found by** a reading of the fix of [K41](k41-a-mended-endpoint-stays-disabled.md), and then reproduced.

A receiver put one account's event off for an hour, and got no later batch.

## Cause

An account was set aside only after three pauses, however long they were. One that was behind then kept its reader through three more.

## Fix

An account is also set aside after four seconds of a longer pause. It takes the time of its next attempt along, and keeps no reader until then.

## Cost

A receiver that puts every event off gets one more every four seconds on each lane, until 1,024 accounts wait.

## Tests

`a_long_retry_after_is_obeyed_and_holds_up_only_its_own_account`
