# RV9. A restore's openings and freezes were refused until the tellers were back

## How it showed

**Found by** an independent test of backups.

`kedge account open` and `freeze` asked for `accept-restore`, which the manual has four steps later.

## Cause

With `--config`, the command ignored that its key was new.

## Fix

Both ways of signing go by the one rule of [RV3](rv3-an-owners-resend-after-a-restore.md).

## Cost

None.

## Tests

`a_key_that_was_chosen_since_the_restore_is_taken_and_can_be_sent_again`
