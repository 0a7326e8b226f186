# VA2. A legal block took 2.5 GB to prove

**This bug is open.**

## How it showed

A full block over accounts with random numbers took 2,483 MB to prove, of a budget of 393.

## Cause

Each account in the witness has about 22 siblings of 32 bytes, nearly all empty, and the witness is copied several times.

## What was tried

Nothing yet. Empty siblings should be kept as single bits.

## Tests

`a_full_block_over_scattered_accounts_is_proved_within_the_budget_for_its_operations` is expected to fail.
