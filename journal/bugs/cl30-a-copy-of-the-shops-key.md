# CL30. The example shop charged again from a copy of its key

## How it showed

**Found by** an independent review of [CL20](cl20-shop.md).

The shop sold `tea`. Its key was copied to another folder, without `shop.db`, and the same order was run with the copy. The customer was charged twice.

## Cause

The shop's books were its only record of which nonce an order has. A copy without them took the order for a new one.

## Fix

An order that is not in the books is first looked for in the customer's statement, by the rule of `kedge pay --file`: it gets a nonce only after every order below that nonce
has been seen, and none has paid its reference. Of two copies, the one with the higher nonce has then seen the other's charge, also if they run at once.
If some of those orders are pruned, or came before a restore, the shop says that it cannot tell, and charges nothing.

The search is the client's `transfer_for`. The books stay, because a cancellation has no reference, and so only they can tell which order it gave up.

## Cost

Each new order reads the customer's whole statement. Once any order of a customer is no longer kept, the example takes no new orders from that customer.

## Tests

- `test_a_copy_of_the_key_in_another_folder_does_not_charge_again`
- `test_copies_of_the_key_that_sell_the_same_orders_at_once_charge_each_once`
- `test_an_order_that_came_back_or_was_declined_is_not_taken_for_paid`
- `test_what_is_pruned_is_never_taken_for_unpaid_or_for_the_whole`

## Review

An independent review saw the tests of racing copies and of returned orders fail with the search, and with its rule for returns, taken out. It found that copies disagreed about cancelled and declined orders,
which became [CL38](cl38-copies-of-the-shop-disagree.md), and that a bill with no reference was taken for paid, which became [CL39](cl39-a-bill-with-no-reference.md).
