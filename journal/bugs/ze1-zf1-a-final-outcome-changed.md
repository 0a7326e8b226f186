# ZE1, ZF1. A final `returned` became `credited` after a rebuild, and the other way round

**Found by** two testers, on real processes.

## How they showed

- **ZE1.** A payee's bucket moved to the payer's shard while the payment was in flight, and the payee was closed there. The payment got 402 `returned`, final. A rebuild lost the closing, and the payee was paid.
- **ZF1.** A payee's bucket left and came back while the payment was late. It got 200 `credited`, final. After a rebuild the receipt came before the bucket and was forwarded, a closing overtook it, and it came back.

## Cause

An arrival was told at once unless a list named it. [R5](r5-a-final-payment-came-back.md) had put openings on that list, and later work ceilings and entries. It lacked closings and adoptions.

## Fix

[The list is turned round](../decisions/810-an-end-is-kept-back-unless-it-is-sure.md). One function names the arrivals that no loss could change, and any other is kept back until its block is final.

Two neighbours were found by reading. A node's read of a travelling entry's last leg called it final as soon as it was decided. And a client that waited for a credit stood behind any earlier one of its channel that was kept back.

## Cost

A payment to a bucket that has just arrived is told about a second later, and so is one that comes back within a shard. Other credits are as quick as before.

## Tests

- `a_payment_that_comes_back_within_one_shard_is_told_only_once_that_is_final`
- `a_credit_is_told_only_once_the_adoption_of_its_payees_bucket_is_final`
- `a_credit_that_is_kept_back_holds_up_no_later_one_of_its_channel`
- `test_a_leg_of_the_deciding_stay_is_not_called_final_before_its_block_is`
- In the simulator, `a_return_that_rests_on_a_lost_closing_is_not_called_final` and `a_credit_that_rests_on_a_lost_adoption_is_not_called_final`
