# HI13. Over HTTP/1.0, a CSV that broke off looked whole

## How it showed

**Found by** an independent test of history.

curl got 32 of 40 lines, and exited 0.

## Cause

With neither chunks nor a length, a cut is the normal end.

## Fix

Over HTTP/1.0 the statement is read whole before any of it is sent. It is not simply refused, since some proxies speak HTTP/1.0 by default.

## Cost

Such a statement can have at most 8 MiB.

## Tests

`a_csv_that_breaks_off_is_an_error_over_http_1_0`
