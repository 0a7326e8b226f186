# YB7. A closed account was lent to

## How it showed

**Found by** a tester.

On a ledger with debts, a closed account was given a limit and spent it. Nobody could repay that, since a closed account takes no payment.

## Cause

The steps by which the ledger lends did not look at the closing, as the funded one does.

## Fix

A closed account's limit cannot be raised, and a forced payment takes only its own money.

## Tests

`a_closed_account_gets_no_higher_limit_and_is_forced_to_pay_only_its_own`
