# CN16. In Go, a call with no body got 400

## How it showed

**Found by** an independent test of the clients.

A cancellation, capture, release or refund with no request was refused.

## Cause

The generated client sends `null` for a body that was left out.

## Fix

`null` is no body, and the OpenAPI document says so.

## Tests

`test_null_is_no_body`
