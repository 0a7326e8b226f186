# TU6. After a restore, the console called a paid key unused

## How it showed

**Found by** an independent test of the documented promises.

A key paid a minute before the backup. On the restored ledger the console said that nothing had used it.

## Cause

The console asks the members, and only tellers have the old keys.

## Fix

On a restored ledger, a key that is not found gets an error which says so, and sends the reader to a teller.

## Test

`the_console_calls_no_key_unused_that_may_be_from_before_the_restore`
