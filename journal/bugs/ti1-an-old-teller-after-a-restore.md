# TI1. A teller of 249b0461 paid a listed key again after a restore

## How it showed

**Found by** an independent test of the fixes to restores.

It started on a folder that the new build had accepted the restore in, and paid an old key.

## Cause

Only the teller checks the list of old keys, and the old build knows none.

## Fix

The acceptance is written in a form that the old build does not take, so that one refuses every key.

## Tests

`a_restored_ledger_takes_no_old_token_and_no_key_until_the_operator_accepts_it` and its neighbours check that the new form is taken. CI has no program of 249b0461, so only the first case was run against one.
