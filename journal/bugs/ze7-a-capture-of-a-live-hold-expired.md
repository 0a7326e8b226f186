# ZE7, SU6, ZR3. A capture of a live hold got `expired`

## How it showed

**Found by** a review of the code, and two testers.

An extension raced a capture at the hold's old time, and the capture was declined. A released hold also showed a time that its release had named.

## Cause

An unchanged hold ended by level 4's steps, with the time that the teller had read as the request's deadline.

## Fix

From level 5 every capture is a `Capture` step, which goes by the hold's own time, and the loop that read the hold again is gone. `Step::new_expiry` gives no time for a release.

## Cost

A declined capture for the hold's payee has no `legs`, as was already so for a hold that had changed.

## Tests

`a_capture_goes_by_the_time_that_its_hold_has_when_it_runs`
