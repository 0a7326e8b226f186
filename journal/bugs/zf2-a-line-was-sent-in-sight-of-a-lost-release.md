# ZF2 and ZF12. A payout line was paid twice across a rebuild

## How it showed

**Found by** a tester who followed leads about calls that are open during a rebuild.

A run saw a line's payment come back, or its hold released, in a block that was then lost. It sent the line to the new committee, where the first payment or the hold still stood.

## Cause

A line was sent to any committee that had the payer's last order. A return and a release are no orders. That check also trusted all that was final, which a signed loss can take.

## Fix

The command notes the payer's home and that shard's count of rebuilds before it reads. A batch or an order goes only to the committee with both. If either changes, it reads the statement anew, and goes on. Finality plays no part, so `last-resort start` and a signed loss are covered alike.

Python's `transfer_for` had the same flaw. It now waits until the returns and releases that it goes by are final, and reads anew if one page is lost before the next. Its result carries the last record that it went by, and `submit` checks that before each attempt.

That left one attempt which stayed on its way through a whole signed loss. So every attempt, also one that only waits for finality, now names that record in the header `Kedge-Rests-On`. The node notes the shard's count of rebuilds, reads the record, and gives the orders to no other committee. A query parameter was tried first, and nodes of the release refuse one that they do not know. They ignore the header, so the gap stays until they are rolled.

## Cost

One question for each shard, and two fewer for each single line. A payer that moves during a run has its statement read again. A Python bill takes one more read for each attempt, and for each page after the first. Its node takes two more.

## Tests

- `a_payout_run_goes_by_no_release_or_payment_that_a_rebuild_has_lost`
- `what_was_signed_in_sight_of_a_lost_order_is_not_sent_after_another`
- `test_a_bill_is_sent_again_only_while_its_money_is_back_for_good`
- `test_every_attempt_names_what_its_bill_rests_on`
- `test_an_attempt_that_outlasts_a_loss_pays_only_if_what_it_rests_on_is_kept`
