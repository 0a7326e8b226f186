# K17. A lost transfer's id named the next payment, once its payer had moved

## How it showed

**Found by** the review of decision 280, and reproduced by an independent test of losses.

A rebuild lost a payment of 100. The payer moved, and paid 700. A refund by the lost id took 100 from the new payee.

## Cause

Only the rebuilt shard's own blocks gave ids a new ending.

## Fix

The amendment names the shard's buckets, and the ending follows them. A teller that sees a bucket on a new shard first gets that shard's roster. See [decision 330](../decisions/330-one-fact-for-every-loss.md).

That still missed a bucket which had arrived in a lost block from a shard that was down during the rebuild. The command now reads that shard from the store, or else names all its buckets. See [decision 442](../decisions/442-the-buckets-of-a-silent-shard.md).

## Cost

Each loss adds about 600 bytes to the roster.

## Tests

- `a_lost_id_is_not_given_out_by_the_shard_that_its_payer_moves_to`
- `a_loss_follows_its_buckets_and_changes_no_earlier_id`
- `a_lost_id_stays_lost_though_its_payer_came_from_a_shard_that_is_silent_during_the_rebuild`
- `test_a_payment_keeps_its_id_though_its_shard_is_down_while_a_loss_is_noted`
