# K64. A resend was searched to its end after its caller had gone

## How it showed

**Found by** an independent tester, as [LI91](li91-a-resend-is-searched-after-its-caller-has-gone.md). A leader read hundreds of blocks for a call that had timed out.

## Cause

Many calls share one stream, which stays open, and no message withdrew a submission.

## Fix

A client names the submissions that have run out of time, in `Asks.abandoned`. The node then takes no further step of their searches.

## Cost

One more field in the protocol, which earlier nodes ignore.

## Tests

`a_leader_hears_when_the_caller_of_a_resend_has_timed_out`, which was an expected failure.
