# X11. Two ledgers from one backup both paid

**Found by** a review of the code, at 4a168be5.

## How it showed

One backup was restored twice, and both ledgers were bootstrapped. An account that had 1,000 paid it in each.

## Cause

`kedge bootstrap` looked only for the old ledger, and wrote its mark over the first one's.

## Fix

It checks and stops every other ledger with that money, and refuses if the mark names one that it cannot find. [Decision 846](../decisions/846-one-of-a-family-runs.md) has the cost, and what is left.

## Test

`test_a_second_ledger_from_one_backup_starts_only_once_the_first_is_stopped_for_good`
