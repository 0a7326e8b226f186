# RV2. A restored ledger gave the backup's balances as those of any earlier time

## How it showed

**Found by** an independent test of backups.

Two accounts had 1,000 and 0 at the end of a month. After a payment, a backup and a restore, the ledger gave 300 and 700 for that time, and for 2020 too.

## Cause

The first state of a ledger was taken to be older than any time. That of a restored ledger is not.

## Fix

The restore puts its time in the genesis's salt. One function of the client, `ensure_since_restore`, refuses an earlier time and names the first that it takes. Balances, statements and events all pass it, in commands, nodes and tellers. A ledger that an earlier build restored has no such time, so its first record stands in.

## Cost

No format changes, since those bytes of the salt were random. A ledger that an earlier build restored also refuses the times between its restore and its first record, and asks every shard for that record. No test covers that case.

## Tests

`balances_statements_and_events_of_a_time_before_the_restore_are_refused`
