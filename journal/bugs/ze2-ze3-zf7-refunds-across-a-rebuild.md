# ZE2, ZE3, ZF7. A leg of 500 had 1,000 refunded across a rebuild

**Found by** two testers, on real processes. ZE2 and ZE3 are RF1, which had only been reasoned.

## How they showed

- **ZE2, ZE3.** A refund came back in a block that was not final, and a second one was open while that shard was lost. The first was then credited after all, or a third call passed over the second.
- **ZF7.** A refund was open while the shop's shard lost the sale's credit. It landed before the credit came again, so no list had it.

## Cause

A refund went by arrivals that were not final.

## Fix

[Decision 660](../decisions/660-a-refund-rests-on-final-arrivals.md) has a refund wait for the credit and the returns that it counts on, and the three scripts passed with that alone. Two more guards now stand behind it. A shard [tells no return within itself](ze1-zf1-a-final-outcome-changed.md) before it is final, and a refund [begins again](../decisions/811-a-call-begins-again-after-a-loss.md) if its shard has lost anything that it read.

Reading found one road that was left. A leg is found by one task and refunded by another. If a payment by nonce within a shard was lost between the two, and the teller had heard of that, the refund only waited for another block of the same height. It now reads the payment again after that wait.

The shard does not keep a leg's refunded sum. That would take state for every refunded leg, for good.

## Cost

One more read, for the refund of a payment within a shard that is under about a second old.

## Tests

- `a_payment_that_was_found_before_a_rebuild_is_not_refunded_after_it`
- In the simulator, `a_refund_that_is_open_while_its_sales_credit_is_lost_is_counted` and `a_refund_that_came_back_in_a_lost_block_makes_no_room_for_another`
