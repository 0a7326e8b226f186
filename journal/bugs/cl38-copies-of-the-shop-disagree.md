# CL38. The shop called an order unpaid that a copy had charged, or went on to charge

## How it showed

**Found by** an independent review of [CL30](cl30-a-copy-of-the-shops-key.md).

The shop said that `tea` "was cancelled, and will never be charged", so it was billed under a new name. A copy of the key with no books then charged `tea` too.
And if a copy had charged an order since its nonce was cancelled or declined, the first shop still called it unpaid. An independent review of [CL30](cl30-a-copy-of-the-shops-key.md) found these.

## Cause

The shop took the end of its own nonce for the end of the order. A cancellation has no reference, so no other copy could see which order it gave up.

## Fix

Before it calls an order unpaid, the shop looks in the statement again. Before it calls one cancelled, it has the customer pay 1 to itself with the order's reference.
That payment follows the same rule as a charge, so only one of the two is ever made, and every copy sees which.

## Cost

A cancelled order leaves a line in the customer's statement, which moves no money. A customer with no money at all cannot make it, and the order is then only called unpaid.
A copy can still charge an order before the shop has been run again and has called it cancelled. The shop then says that it is paid.

## Tests

- `test_an_order_that_was_called_cancelled_is_not_charged_by_a_copy`
- `test_an_order_that_a_copy_has_charged_is_not_called_cancelled`
- `test_an_order_that_a_copy_has_charged_since_its_decline_is_not_called_unpaid`

## Review

A second review read the fix, and found no way to pay twice. It went through two copies that race for the mark, a mark that is declined or cancelled, and a charge that is returned.
A copy that finds the mark says that the order has been billed differently, which is obscure but charges nothing.
