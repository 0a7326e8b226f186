# MO1. An owner emptied its frozen account by lowering a credit line

**Found by** an independent test of holds, exchanges and limits.

**How it showed.** An owner lent to itself before a freeze, and lowered the line afterwards. The frozen account went from 25,000 to 0.

**Cause.** The branch of `Limit` that repays never looked at the freeze, and any owner could name its own account as the lender.

**Fix.** At level 4 a frozen account repays nothing: its limit falls, and the money goes back when the limit is next set after a thaw. Only an officer's lane may set a limit below what is lent.

**Cost.** A shard's books now record the switch to level 4. A ledger below that level still has the hole.

**Test.** `a_frozen_account_repays_no_credit_line_once_the_rules_are_strict` and `an_owner_cannot_repay_its_debt_to_itself`, in `crates/proof/tests/requests/rules.rs`.
