# UA1, UA2. Reads of what only one member kept never ended

## How it showed

**Found by** an independent check of the promises.

One member had a longer retention than its colleagues. On a healthy ledger, a moved account's statement got 503 (UA1), and a payment's evidence timed out (UA2).

## Cause

Those reads want two members' word. They asked the keeper again and again, though all four others had pruned the answer.

## Fix

Such a read now ends, in `Pruning::verdict`. A statement then takes the keeper's word for a former home, if no other shard claims that stay. Evidence takes its word for where a record is, since that is then proved.

## Cost

A liar can claim a stay that everybody else has pruned. Evidence of a pruned payment is asked for twice. Events still need two members, so to them a debit that only one keeps is not kept, as its block already was.

## Tests

`the_last_member_that_keeps_a_stay_gives_its_lines_and_their_evidence`
