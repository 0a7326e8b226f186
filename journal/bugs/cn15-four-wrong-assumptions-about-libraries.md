# CN15, C17f, C17g, CN26. Four wrong assumptions about libraries

## How it showed

**Found by** an independent test of connectors. Go rounded metadata and gave up at 408. The relay's error hid its cause. Python failed with the oldest pydantic that it allowed.

## Cause

None had been checked against the library.

## Fix

Go maps metadata to raw JSON and retries 408, the error names `CA:FALSE`, and the bound is 2.10.6.

## Tests

Each first case was run again, and passes. There is no test in CI yet.
