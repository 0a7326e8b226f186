# TK6. A capture of a hold whose end was pruned got `not_kept`

## How it showed

**Found by** an independent test of the whole system.

It got 409, where the manual promises 402 `no_such_hold`.

## Cause

The teller reads the hold's end to see whether that is final, and passed on the refusal.

## Fix

What is pruned is final, so the capture is sent and declined.

## Tests

`a_capture_is_sent_to_be_declined_if_the_end_of_its_hold_is_pruned`
