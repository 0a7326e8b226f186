# R9. A capture could be answered as `credited` when it paid nobody

## How it showed

**Found by** a reading of the code.

With scripted members, a teller sent the bare release of a hold whose end had been lost. It was not shown on real processes.

## Cause

For a hold that has ended, the teller sends only the release, and counts on its decline. The end that it had read need not have been final.

## Fix

The teller first waits for the hold's end to be final.

## Cost

Such a decline can take a second longer.

## Tests

- `a_capture_that_is_to_be_declined_is_not_sent_if_the_end_of_its_hold_is_lost`
