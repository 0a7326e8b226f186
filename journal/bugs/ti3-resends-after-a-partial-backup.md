# TI3. The manual left a lost shard's keyed payments unpaid

## How it showed

**Found by** an independent test of the fixes to restores.

After a partial backup and a restore, the manual's steps did not resend a final payment of the lost shard.

## Cause

They counted from the last backup. A lost shard is as old as the whole backup before it.

## Fix

Resends, freezes and new owners count from the last whole backup. Resending every key gave the old books in the test that found this.

## Tests

None, since only the manual changed.
