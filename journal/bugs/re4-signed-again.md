# RE4. The runbook had credited payments signed again after a restore

## How it showed

**Found by** an independent review of 38db579.

A payment of 7,000 was in flight at the backup's height, and the restore credited it. Its `received` record was anchored later, so the runbook called it lost.
Signed again, it left the payee with 14,030 and not 7,030.

## Cause

The runbook went by the height at which a record was anchored. For a shard that is lost, only the arrivals are known, and those come after the departures.
Nor did any step stop the clients, so what they paid after the feeds were saved was lost unseen. The code was right.

## Fix

[The steps](../../docs/operating/restoring.md) now begin by stopping the clients. A payment is lost if its nonce is unused in the new ledger's first export.
The one other case is named too: a payment that the restore returned because its payee was opened after the backup.

## Cost

None.

## Tests

`payments_that_are_signed_again_as_the_runbook_says_are_each_paid_once` follows the rule on real processes, and fails if the page no longer gives it.
The returned payment has no test of this kind.

## Review

An independent review followed the steps with a shard lost. They passed over the payments that no feed shows, which is [RE8](re8-payments-in-no-feed.md).
