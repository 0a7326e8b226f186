# OP4. `kedge dev` left a used ledger at its old level

## How it showed

**Found by** an independent test of upgrades and everyday commands.

A ledger of 9ce1192c that had made one payment stayed at level 2.

## Cause

`kedge dev` raised the level only of a ledger that had done nothing.

## Fix

It raises the level at every start, as the manual says.

## Tests

`test_a_used_ledger_gets_the_highest_level_when_dev_resumes_it`
