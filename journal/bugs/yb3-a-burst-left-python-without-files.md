# YB3. A burst left Python's process without descriptors

## How it showed

**Found by** a tester.

After 1,500 payments at once under a limit of 1,024 files, every `open` in the process failed, for as long as the client lived.

## Cause

The client kept up to 1,024 idle connections to each teller, and looked only at the age of the newest.

## Fix

Idle connections take a quarter of the process's limit at most. An asynchronous client closes the stale ones from a timer. A blocking one has no thread for that, and closes them at its next call to that teller.

## Cost

With a limit of 1,024 files, a client that has over 256 calls end at once connects again for the rest.

## Tests

`clients/python/tests/test_idle_connections.py`
