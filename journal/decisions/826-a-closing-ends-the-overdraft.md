# 826. A closing ends the overdraft

## The problem

[A closed account could draw its overdraft](../bugs/yb7-a-closed-account-was-lent-to.md), and could take no repayment. Level 5 ran such payments, so its blocks must still replay, and the transition function does not see a ledger's level.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| A closed account pays only its own funds | It changes the result of old blocks. A third set of rules would need a mark in every header. |
| The same, by a new bit in the account | A reopening would bring the limit back, which is nicer. But evidence, exports, imports and restores would all have to know the bit. |
| Refuse to close an account that has a limit | A closing for fraud must not wait for a lender to be found. |
| The teller adds a step that lowers the limit | An entry's steps are its caller's, and are named by position. |
| **The request says that its closings end credit** | It is one more value of the request's assumption, from level 6. A limit of zero with money still lent is a state that every reader knows. |

No money moves at the closing, so it needs no lender and no right but `freeze`. A call that both closes an account and gives it a limit above zero is refused.

## What it costs

A program that keeps limits from events must take `account.closed` for a limit of zero. The lender's money stays in the account, unspendable, until somebody sets the limit.
