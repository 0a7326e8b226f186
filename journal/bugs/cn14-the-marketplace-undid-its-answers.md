# CN14, TB6. The marketplace undid its answers

## How it showed

**Found by** an independent test of clients. A late retry undid half a thaw, a refused order was placed, and a deposit was returned as a sale.

## Cause

Refusals left keys free, and a return checked nothing.

## Fix

One wallet decides, a refusal cancels its key, and a return reads the sale first.

## Tests

`test_an_order_that_was_refused_is_never_placed_and_a_deposit_is_no_sale`.
