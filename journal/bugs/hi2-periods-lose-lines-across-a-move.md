# HI2, HI8, HI10. Adjacent periods lost a line across a move

## How it showed

**Found by** an independent test of history.

With one shard's clock ahead, a payment was in neither of two periods (HI2). With right clocks, a newest-first period stopped at an adoption that was late in its block (HI8). Today's statement of an account that had once moved needed the object store (HI10).

## Cause

Each home cut its own records, and a period stopped at the first home that had a record past its end. The test for the first home compared the time with the adoption's block, and not with its record.

## Fix

A time cuts a statement in one stay: the last that began before it. The client finds that stay by going back from the present home. Visiting every home was rejected, since recent periods would then need pruned and stopped homes.

## Cost

Each page of a period takes up to two more reads for each home back to its start. An old period needs the account's later homes to be up.

## Tests

`a_time_cuts_a_moved_accounts_statement_once_and_the_later_period_needs_no_earlier_home`

`a_period_from_just_before_an_adoption_goes_on_to_the_earlier_home`
