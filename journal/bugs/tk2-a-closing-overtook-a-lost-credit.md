# TK2. A payment that was answered as final and credited came back, because a closing overtook it

## How it showed

**Found by** an independent test of the fixes.

A payment of 400 was credited and final. A rebuild lost the credit, and the payee was closed while the payer's shard was paused. The payment then read as `returned`.

## Cause

A credit is reported before its own block is final, because its source sends a lost one again. [R5's fix](r5-a-final-payment-came-back.md) guarded the payee's past, and nothing guarded what came between the loss and the second delivery.

## Fix

A `Truncation` says how many receipts each shard had sent to the truncated one. Until it has taken that many, the leader refuses moves, and skips each closing so that its teller tries again. The rest of the batch runs.

If a source was down during the command, its count is unknown. The leader then waits for a bundle from a later block, for its leader's word that it has no more, or for a later settlement.

| Other option | Why not |
|---|---|
| Report a credit only once its block is final | It adds a proof's time to every payment between shards. |
| Let a closed account take a receipt from before the loss | The account may have been closed for good before that receipt first came. |
| Go by each source's final height alone | A shard's books have no heights of receipts, so every later leader would have to hear from every source. |
| Hold the whole batch | One closing would stop its custodian's payments for as long as a source is down. |

These were reasoned, and not built.

## Cost

After a loss, closings and moves on that shard wait for any stopped shard that may owe it a credit. If a source was down during the command, each later leader's first ones can wait 20 s, until the shard has paid that source.

## Below level 4

This part was deleted once no ledger ran below level 4.

There a leader cannot skip one request, and the roster notes a rebuild with no counts. So the teller waits. Before it closes an account that is on a rebuilt shard, or has moved, it reads every shard's final books until all that had been sent is received. It repeats that for each move, since a receipt may be forwarded.

Each teller's first such closing needs the main shard and every shard, and so does each run of `kedge account close`. That lasts until level 4. An officer that signs a closing itself does not wait.

**After `last-resort start` below level 4, no teller can know.** Take two histories, in both of which the source is stopped and the payee's members have restarted.

1. The shard credited a receipt, and lost that entry to the last resort.
2. The source stopped with nothing on its way, and three members were refilled in the usual way.

Level 3 has no entry or amendment for such a loss, and the main shard has only a hash of the source's books. So nothing that can be read tells them apart. The closing must wait in the first. In the second it must not, because a stopped shard stops no other.

## Tests

- `arrears_last_until_all_that_was_sent_before_the_loss_is_credited`
- `a_source_that_was_down_at_the_loss_must_show_that_it_has_no_more`
- `a_closing_waits_for_lost_credits_and_holds_up_nothing_else`
- `a_rebuilt_shard_moves_no_payee_before_its_lost_credit_has_come_again`
- `test_a_closing_turns_back_no_credited_payment_that_a_rebuild_has_lost`, at level 3
- `test_a_credited_payment_does_not_come_back_after_the_last_resort_at_level_3` is expected to fail.
