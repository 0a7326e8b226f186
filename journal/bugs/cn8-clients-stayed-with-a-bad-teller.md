# CN8, C1, CN7, C12, C17c. Clients stayed with a bad teller

## How it showed

**Found by** an independent test of clients. Calls never failed over, outlasted their timeout, or leaked.

## Cause

Only a pause turned to the next teller, and nothing bounded or cleaned up a whole attempt.

## Fix

Any attempt with no answer turns, and each is bounded whole. A blocking attempt in Python now takes a thread.

## Tests

`clients/python/tests/test_failover.py`.
