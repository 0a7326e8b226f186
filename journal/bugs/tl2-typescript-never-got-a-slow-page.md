# TL2. TypeScript never got a page that took over 11 s

## How it showed

**Found by** an independent test of clients.

Over 700 kbit/s, `follow` failed whatever its timeout.

## Cause

One timer covered a whole attempt. [TE6](te6-a-slow-page-never-arrived.md) had been fixed only in Python.

## Fix

The timer starts again with each piece of the answer, up to the call's timeout.

## Tests

`an answer that keeps coming may outlast the wait of one attempt`
