# YG5. A payee's capture with a shared key needed the object store

## How it showed

**Found by** a tester, before its release.

A shop settled every customer under one key. The notices' blocks were evicted, and the store was down. A new capture got 504.

## Cause

A teller read the block of a notice that it found, as it does for any update.

## Fix

The key's row is enough: its digest covers the notice's parties. It costs nothing. A cancellation still reads a first notice's block, for those parties.

## Test

`test_a_shared_key_captures_while_the_store_is_down`
