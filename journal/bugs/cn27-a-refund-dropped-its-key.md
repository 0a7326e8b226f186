# CN27. A refund dropped its key

## How it showed

**Found by** an independent test of clients. TypeScript refunded twice.

## Cause

Spreading an object drops inherited getters.

## Fix

Known fields are read by name.

## Tests

`a request's getters count as its fields`.
