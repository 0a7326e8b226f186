# RV12. After a restore, the resend of a split paid a leg twice

## How it showed

**Found by** an independent test of backups.

The restore returned one leg, whose payee was opened after the backup's height. The manual had the key sent again, and the other payee got its 50 twice.

## Cause

A restore settles legs, and the manual resent whole requests, whose keys were forgotten.

## Fix

The key is in the backup, and [is refused](u10-a-restore-forgot-keys.md). The manual has each returned leg paid alone.

## Cost

None.

## Tests

`a_returned_leg_is_made_up_without_paying_the_other_legs_again`
