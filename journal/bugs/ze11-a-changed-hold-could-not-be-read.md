# ZE11, ZO3, SU2, OU13, ZE10. A hold that had changed could not be read

## How it showed

**Found by** a review of the code, and three testers.

A hold that had just ended got 409 `not_kept` if its first change was pruned, or from before a restore. After a move, one with 1,000 changes got 503.

## Cause

A read began at the first change, and asked a former home for one change in each round.

## Fix

If the first change is gone, a binary search finds the oldest that is kept, and the answer is partial. That change must name the hold. An expiry names none, so the hold's account must still count its changes. A former home is asked for 64 changes at once.

## Cost

Up to ten more lookups for such a hold. One of which only the expiry is kept still gets `not_kept` once its account keeps another hold. Reading the expiry's note from the feed was tried, and the teller's question got no answer, probably for lack of a cursor's mark.

## Tests

`a_hold_whose_first_changes_are_gone_is_read_from_the_rest`
