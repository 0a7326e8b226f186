# CL123. A price of 0 used up an order's name in the example shop

## How it showed

**Found by** an independent tester, on real processes.

The shop was run for `tea` at a price of 0, and failed. At the right price it then said that `tea` "has already been billed differently". No money moved.

## Cause

The shop wrote the bill into its books before the ledger refused it. A refusal uses no nonce, so nothing took the row out.

## Fix

The shop refuses a price of 0 before it opens its books.

## Cost

None. A row with that price in older books stays. It was never paid, and can be deleted.

## Tests

- `test_a_price_of_nothing_does_not_use_up_the_orders_name`
