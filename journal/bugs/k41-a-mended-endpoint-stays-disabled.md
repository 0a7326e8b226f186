# K41. A mended endpoint stayed disabled

## How it showed

**Found by** a review of the known issues.

After three days of failures, an endpoint got nothing until the relay was restarted.

## Cause

Giving up ended the endpoint's task.

## Fix

The event is still sent at the longest pause, and the endpoint is enabled once it is taken. Later events still wait for it, since none may be dropped.

## Cost

A dead endpoint is called every five minutes for good.

## Tests

`an_endpoint_that_is_mended_after_it_was_given_up_gets_its_event_and_is_enabled`
