# CN6. Paid lines were called not sent

## How it showed

**Found by** an independent test of clients. A run that stopped reported 50 paid lines as not sent.

## Cause

All lines after the stop got one outcome.

## Fix

The sender still ends those that the statement shows.

## Tests

`a_run_that_stops_still_reports_the_lines_that_were_paid_earlier`.
