# OU11, YB7. A closed account borrowed

## How it showed

**Found by** two testers.

An account was emptied and closed by the manual's recipe, and then paid out its overdraft. On a ledger with debts, a closed account was also given a new limit. Nobody could repay either, since a closed account takes no payment.

## Cause

A closing left the limit. The steps by which the ledger lends did not look at the closing, as the funded one does.

## Fix

[A closing sets the limit to zero](../decisions/826-a-closing-ends-the-overdraft.md). A closed account's limit cannot be raised, and a forced payment takes only its own money.

## Cost

A reopened account needs its limit again. A teller reads the account before it raises a limit.

## What is left

An account that was closed below level 6 keeps its limit until it is closed again. Its next payment is the same input on the same state as one that level 5 ran, which must replay. So only a third set of rules, marked in every header, could decline it. The switch could close such accounts again, but `kedge upgrade` has no officer's key, and a teller no list of closed accounts. Neither was built. `test_an_account_that_was_closed_before_the_switch_draws_no_overdraft` is expected to fail. A funded limit that is raised within what is still lent, at the very moment of a closing, is refused only by the teller's look.

## Tests

`test_a_closed_account_is_lent_nothing_and_draws_no_overdraft`, `a_closed_account_gets_no_higher_limit_and_is_forced_to_pay_only_its_own`
