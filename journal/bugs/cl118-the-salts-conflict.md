# CL118. The guide's step for a saved batch paid twice

## How it showed

**Found by** an independent tester, on real processes.

The guide said to give a batch from `Wallet::saving` to `Pipeline::resubmit` after a restart, and to pay again only if "that ends in a conflict". A program that did so paid a bill twice, in every run.

## Cause

The batch has two orders. The second is the salt, which ends in a conflict even if the transfer was paid. Only the section on salting by hand said to pass over its answer. The code was right.

## Fix

[The guide](../../docs/integrating/paying-by-nonce.md#from-rust), and the comments of `saving` and `unsettled_batch`, say to go only by the first order's events.
The tester's program then paid each of 30,336 bills once, while it was killed 377 times, buckets moved and leaders failed.

## Cost

None.

## Tests

`whoever_resubmits_a_saved_batch_as_the_guide_says_does_not_pay_again` pays twice with the old page. Its only hold on the page is one phrase.

## Review

An independent tester saw the test fail with the old page, and ran the first program again. It paid once when it heeded only the first order, and twice when it heeded the salt. The run of 30,336 bills was the finder's, and was not repeated.
