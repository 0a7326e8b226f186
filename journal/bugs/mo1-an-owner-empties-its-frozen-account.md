# MO1. An owner emptied its frozen account by lowering a credit line

## How it showed

**Found by** an independent test of holds, exchanges and limits.

An owner lent to itself before a freeze, and lowered the line afterwards. The frozen account went from 25,000 to 0.

## Cause

`Limit` never looked at the freeze, and any owner could name its own account as the lender. In the same way an owner could repay an overdraft to itself, or lift a limit that it was over.

## Fix

At level 4, only a lane with the right to freeze sets the line of an account that was frozen, or had a line, when the request began. Below level 4 the leader refuses such a batch.

A first try let only officers lower any line. That broke `kedge import`, which sets up an overdue line in one request with no rights.

## Cost

A shard's books now record the switch to level 4. Below that level, a batch that is admitted while the freeze is still in the log can run just after it.

## Tests

`an_owner_takes_nothing_out_of_a_frozen_account_once_the_rules_are_strict`, `an_owner_cannot_repay_its_debt_to_itself`, `an_owner_can_set_up_an_overdue_line_and_cannot_lift_its_limit_later`, `an_owner_cannot_change_a_standing_credit_line_even_before_the_rules_are_strict`
