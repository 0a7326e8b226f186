# CL75. Python's `Key.save` did not sync the name of the key's file

## How it showed

**Found by** an independent review.

An independent review found it by reading, and saw that only the file was synced. No power was cut. A cut soon after `save` could take the only copy of a key whose account had been funded.

## Cause

A new file's name is durable only once its folder is synced.

## Fix

`save` syncs the folder too, on POSIX systems.

## Cost

One more sync.

## Tests

In `clients/python/tests/test_sharing.py`, `test_a_saved_key_has_its_name_synced_too` fails without the fix.

## Review

An independent review read the fix and found no fault. The test fails on the code before it.
