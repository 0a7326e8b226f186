# TB5. A saved cursor skipped final payments after a rebuild

## How it showed

**Found by** two independent tests, also as TC2.

A reader saved the cursor after records that a rebuild then lost. It never saw the payments that took their places.

## Cause

A cursor was only a place, and places are used again. A statement also went on to the next home as soon as a move was acknowledged.

## Fix

From level 4, the mark of a place that is not final tells how many losses its shard had had. A member takes such a cursor back to where a later loss began. A statement leaves a home only once the move is final.

## Cost

A mark tells lists apart by 32 bits, where it had 40.

## Tests

- `a_cursor_that_was_saved_after_lost_records_skips_no_later_payment`
- `a_statement_goes_on_when_the_epoch_of_a_lost_move_is_used_again`
