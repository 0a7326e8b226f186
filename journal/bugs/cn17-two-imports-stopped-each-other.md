# CN17, CN24. Two imports stopped each other

## How it showed

**Found by** an independent test of clients. One panicked, or never finished.

## Cause

Each counted the other's money in the tills, once.

## Fix

An import that finds a till short surveys again.

## Tests

`two_files_that_are_imported_at_once_both_finish`.
