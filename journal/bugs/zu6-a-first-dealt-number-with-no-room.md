# ZU6. A first dealt number that left no room was signed, for good

## How it showed

**Found by** a tester who tried the promises that no record had judged.

After `kedge policy --first-dealt 1099511627775`, every opening and hold got 429. The number can only rise.

## Cause

The command asked only that the number was an account's.

## Fix

It refuses a number above 1,000,000,000,000, which leaves each bucket about 24 million.

## Cost

The last 9% of the numbers cannot be reserved. A ledger that has signed a higher number keeps it.

## Tests

- `the_key_window_and_the_first_dealt_number_are_the_ledgers_whatever_members_are_set_to`
