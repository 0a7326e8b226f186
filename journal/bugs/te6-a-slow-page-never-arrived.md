# TE6. Python never got a page that took over 11 s

## How it showed

**Found by** an independent test of the fixes to clients and files.

Over a steady slow link, `follow` failed whatever its timeout. The fix of C12 caused it.

## Cause

The limit on one silence had become that of the whole attempt.

## Fix

An attempt may take all that is left of the call's timeout, as long as bytes keep coming.

## Tests

`test_an_answer_that_keeps_coming_may_outlast_the_wait_of_one_attempt`
