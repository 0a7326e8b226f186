# CN21. A payout run that waited through a rebuild paid a line twice

## How it showed

**Found by** an independent test of clients.

A rebuild lost a run's 18 lines while it waited for their credits. A second run paid them all, and the first then paid the last one again.

## Cause

The run followed a line by signing it anew with its nonce. After the rebuild that nonce was free, and the orders below it were others.

## Fix

A line is followed by reads alone. If its record is gone, or is another, it ends as unknown.

## Cost

A line that is followed by itself is polled every 100 ms.

## Tests

- `a_payout_run_that_waits_through_a_rebuild_sends_no_lost_line_again`
