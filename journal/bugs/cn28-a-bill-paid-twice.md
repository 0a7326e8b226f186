# CN28. A bill was paid twice when one caller waited through a rebuild

## How it showed

**Found by** an independent test of clients.

`transfer_for` gave a bill nonce 1. A rebuild lost nonces 0 and 1. A second caller paid the bill with nonce 0, and the first caller's order then ran too.

## Cause

A nonce is safe only while the orders below it are those that were seen, and those were not final. `kedge pay --file` had the same gap for a line or a batch that was still being sent.

## Fix

`transfer_for` waits until the orders below its nonce are final, so its order is safe to send at any time.

A file would take a second for each line that way. It sends a line only to a committee that is seen to have the order before it, and a batch is signed for one committee already.

## Cost

`transfer_for` can wait a second or two, and then reads the statement again. A file makes two more reads for each line that it sends singly.

## Tests

- `test_a_bill_gets_its_nonce_only_once_the_orders_below_it_are_final`
- `what_was_signed_in_sight_of_a_lost_order_is_not_sent_after_another`
- `a_submission_for_one_committee_is_not_sent_again_to_its_successor`
