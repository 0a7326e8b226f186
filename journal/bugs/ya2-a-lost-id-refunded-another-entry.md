# YA1, YA2. After a rebuild, a lost entry's id refunded another entry

## How it showed

**Found by** a tester.

A refund of leg 1 by the id of a lost entry took money from the payee of the entry that had its nonce now. The same refund by that entry's own id got 404.

## Cause

The id's ending was held against the block of the chosen leg. That can be on another shard than the nonce in the id.

## Fix

A leg that has been found keeps the record that its id named, and the ending is held against that.

## Tests

`test_a_refund_from_an_entry_goes_by_the_ending_of_the_id_and_not_of_the_leg`
