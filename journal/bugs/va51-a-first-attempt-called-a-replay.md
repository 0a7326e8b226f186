# VA51. An order whose payer was just arriving was called a replay at its first attempt

## How it showed

**Found by** whom is not recorded. An independent review of the fixes to moves wrote its tests.

By reading, and then in the simulator. A batch had payers on two shards, and one's bucket was adopted while the batch was on its way into the log. That payer's order was paid, once, and answered
`replayed: true`, which means that the ledger had it before.

A second batch with the same order could be admitted behind the first, and was then told `replayed: false`. If it was salted, its sender was told that it had made a payment which the other batch had made.
Two payments were then reported and one was made, where the answer should have been `LOOKALIKE`. Wallets and `kedge pay` go by that answer. To others the flag is only a note.

## Cause

Admission foresees which orders will take their nonces, and the answers and the salts rest on that. It passes over payers who live elsewhere, but execution does not if they have arrived by then.

## Fix

No adoption comes between the judging of such a batch and its execution:

- While an adoption is in the log and not yet applied, the batch is held, and is then judged afresh.
- A batch that is drafted already goes into the log ahead of that round's bundles.

Working out afterwards which batch took the nonce would have mended the flag alone. A salted batch that took none would still have been in the block, which is how its replays are settled.

## Cost

A batch with payers on several shards can wait for one more round of the log, when a bucket arrives. It counts towards `limits.pending_orders` meanwhile. Its payers' later orders wait as early ones,
and are refused with a nonce gap if that round takes longer than `limits.early_ms`. No format changes.

## Tests

In `sim/scenarios/strangers.rs`: `an_order_whose_payer_is_just_arriving_is_not_called_a_replay_at_its_first_attempt` and `a_salted_batch_is_not_given_the_credit_for_an_order_whose_payer_was_just_arriving`.

## Review

An independent review of the fixes to moves wrote the tests and the fix.

A second one found no fault. By reading, only an adoption makes a payer resident, and a new leader has applied every earlier one before it judges. In the simulator:

- The salted test had only ever failed on the false flag. Its rival now also goes ahead of each batch, and without the hold it is then told that it paid. Each half of the fix is needed to pass.
- A mixed batch every millisecond delayed a receipt and a bucket by 1 ms at most (`a_stream_of_batches_with_strangers_holds_up_neither_receipts_nor_buckets_nor_itself`).
- A held batch is refused when its leader is cut off, and the next leader takes it as new (`a_batch_that_waits_for_an_adoption_is_refused_when_the_lead_is_lost`).
- `a_stranger_cannot_make_the_leader_forget_the_nonces_of_a_payer_who_has_just_arrived` now has two defences. It passes with its own fix undone, and fails if this one is undone too.

A third read the changes that the second made to existing tests, and found them as strict: every case and every assertion remains.

The race has not been staged with real processes.
