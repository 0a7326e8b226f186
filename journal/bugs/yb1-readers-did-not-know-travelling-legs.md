# YB1, YB2. Python and the console did not know an entry's records

## How it showed

**Found by** a tester.

The manual's loop for a shop's takings missed a leg that was credited where its entry was decided. After one exchange, `transfer_for` raised `NotKept` for every bill of that payer.

The search for the same mistake found the console. It called an entry done once it had set out, and showed a leg as credited "in the same step, on the same shard".

## Cause

They were written before the records `debited` and `resolved`.

## Fix

`resolved` with `credited` credits its payee. `debited` takes a nonce and pays its bill, as `sent` does, until it comes back. Payout files, statements and the command go by a record's order and postings, and were right. TypeScript reads no records.

## Tests

`test_a_leg_counts_among_takings_and_pays_its_bill_unless_it_came_back`, `test_an_entry_that_a_later_shard_declined_is_not_shown_as_done`
