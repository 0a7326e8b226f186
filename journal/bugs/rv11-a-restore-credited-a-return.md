# RV11. A restore credited a payment that had come back

## How it showed

**Found by** an independent test of backups.

A payee was closed while 400 was on its way. The payer was told `returned`, and paid another account. After the restore and its steps, both accounts had 400.

## Cause

The restore went by the payee's terms at the backup's height.

## Fix

A backup reads on in each payee's shard until it has seen its receipts arrive, and notes those that were sent back. The restore returns them.

## Cost, and what is left

A backup waits up to 5 s for a receipt that has not arrived. It then says how many it has not seen. No backup can know how those will end, so the manual has the payee pay such a payment back. That also holds for old backups.

## Tests

`a_payment_in_flight_that_came_back_is_not_credited_by_the_restore`
