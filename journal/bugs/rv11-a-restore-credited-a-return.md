# RV11. A restore credited a payment that had come back

## How it showed

**Found by** an independent test of backups.

A payee was closed while 400 was on its way. The payer was told `returned`, and paid another account. After the restore and its steps, both accounts had 400.

## Cause

The restore went by the payee's terms at the backup's height.

## Fix

A backup reads on in each payee's shard until it has seen its receipts arrive, and notes those that were sent back. The restore returns them.

For a receipt that it did not see arrive, and for an earlier release's backup, [the restore reads the later blocks](../decisions/312-a-restore-reads-what-survives.md).

## Cost

A backup waits up to 5 s for a receipt that has not arrived. It then says how many it has not seen.

## What no restore can know

Let a backup end while 400 is in flight. In one history it is then credited. In another the payee is closed first, and it comes back. Then every later block is lost. The restore gets the same files, and the 400 belongs to the payee in one and to the payer in the other. So the manual has the payee pay it back if the payer's books say so.

## Tests

`a_payment_in_flight_that_came_back_is_not_credited_by_the_restore`. With no later block left, `test_a_payment_in_flight_that_came_back_unseen_is_not_credited` is expected to fail.
