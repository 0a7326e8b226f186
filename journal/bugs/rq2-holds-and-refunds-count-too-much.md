# RQ2, R10, RQ3 and RQ4. Holds and refunds counted what was not paid

## How it showed

**Found by** an independent test of self-signed requests, and a reading of the code.

A hold read as `captured` though its payer had only renewed it, or its capture had come back. One payment counted as the refund of two legs. A decline in a currency that does not exist read as an outage.

## Cause

A read of a hold added up every debit of the payer. A list of refunds took any leg's second key for its own. A teller waited for a roster that had the currency.

## Fix

A hold's read takes the legs of a true capture from `Deed`, and leaves out those to the payer and those that have come back. A refund must name this leg. A currency that the newest roster lacks shows as `?`.

## Cost

A read of a hold that was captured across shards asks the payee's shard too.

## Tests

`test_a_hold_whose_capture_came_back_does_not_read_as_captured`, and `no_signer_passes_a_control_and_every_request_reads_as_what_it_did` for what is a capture. `one_payment_is_not_the_refund_of_two_legs` and `a_decline_in_a_currency_that_does_not_exist_can_be_read` show RQ3 and RQ4.
