# CL123. A price of 0 used up an order's name in the example shop

## How it showed

**Found by** an independent tester, on real processes.

The shop was run for `tea` at a price of 0, and failed. At the right price it then said that `tea` "has already been billed differently". No money moved.

## Cause

The shop wrote the bill into its books before the ledger refused it. A refusal uses no nonce, so nothing took the row out.

## Fix

The shop refuses a price of 0 before it opens its books. A run that writes a bill down and is then refused, as for a customer whose key it lacks, takes the row out again.
An earlier run's row stays, since that bill may have been sent.

## Cost

None. A row with that price in older books stays. It was never paid, and can be deleted.

## Tests

- `test_a_price_of_nothing_does_not_use_up_the_orders_name`
- `test_a_customer_whose_key_it_lacks_does_not_use_up_the_orders_name`

Four tests used a wrong key to leave a row behind. They now kill the run just after it has written one.

## Review

An independent tester ran the shop with eight wrong bills, each followed by the right one. Prices of 0, -1, 2^64 and more than the balance, two wrong payees and a customer that does not exist left the name free.
Another owner's account did not, until refused rows were taken out.
