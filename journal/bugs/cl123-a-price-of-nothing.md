# CL123. A price of 0 used up an order's name in the example shop

**Narrowed.** It is still open for a customer whose key the shop lacks.

## How it showed

**Found by** an independent tester, on real processes.

The shop was run for `tea` at a price of 0, and failed. At the right price it then said that `tea` "has already been billed differently". No money moved.

## Cause

The shop wrote the bill into its books before the ledger refused it. A refusal uses no nonce, so nothing took the row out.

## Fix

The shop refuses a price of 0 before it opens its books.

## Cost

None. A row with that price in older books stays. It was never paid, and can be deleted.

## What is left

A run that names a customer whom the key does not own is refused only after its bill is written down. The order then "has already been billed differently". No money moves.

A check of the owner before the row is written was tried, and taken out. Two tests of cancelled orders use a wrong key to get such a row, and would have to be replaced.

## Tests

- `test_a_price_of_nothing_does_not_use_up_the_orders_name`
- `test_a_customer_whose_key_it_lacks_does_not_use_up_the_orders_name` is expected to fail.

## Review

An independent tester ran the shop with eight wrong bills, each followed by the right one. Prices of 0, -1, 2^64 and more than the balance, two wrong payees and a customer that does not exist left the name free.
Another owner's account did not.
