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

Below level 4 there is no `Truncation`, and the bug remains.

## Tests

- `arrears_last_until_all_that_was_sent_before_the_loss_is_credited`
- `a_source_that_was_down_at_the_loss_must_show_that_it_has_no_more`
- `a_closing_waits_for_lost_credits_and_holds_up_nothing_else`
- `a_rebuilt_shard_moves_no_payee_before_its_lost_credit_has_come_again`
