# 491. A repayment names its share of the loan

## The problem

A change of limit can borrow from any account, and is repaid to whom history shows ([461](461-lenders-and-funds-from-tills.md)). On real processes, a line with two lenders paid the wrong one in two ways. `testing/web/test_lenders.py` has both.

| Steps | Result |
|---|---|
| A lends 100, and B lends 50. A limit of 0 gets `lender_unknown`, which says to give `lender`. The caller names A. | A got 150. History was held against a name only if it showed one account to be owed everything. |
| A raise to 50 from A waits for its money to cross shards. A raise to 100 from B overtakes it. | The first call had become a repayment, and gave A 50 of B's money. |

## The decision

A named lender is repaid at most the loan less what history shows to be owed to others. That is held against what the borrower can repay now, or a line whose money is spent could never be ended.

The request then says which part of the loan it may repay: from the loan that the teller saw, down to what is left once this lender is paid. A repayment outside that part is void, and the teller chooses again. A raise names no part.

| Option | Why not |
|---|---|
| Look at the loan again just before the write. | It shortens the race, and does not end it. |
| Demand the very loan that was seen. | Racing raises from one float would void each other, though none repays. |
| Demand the borrower's nonce. | A borrower that keeps paying could never have its limit lowered. |
| Name only the largest repayment. | Two racing calls could each repay that much to one lender. This was the first design. |
| Record the lender in the account. | An account has room for one, and old accounts have none. |

The share is a third value of the byte that said whether a payment's currency was assumed, so no payment's bytes change.

## What is left

- Before level 5 a request has no remarks, so the race remains there.

## Two changes that bring the loan back to its size

The share alone was not enough. While a repayment was on its way, one call could repay its lender and another borrow the same amount from somebody else. `testing/losses/test_lenders.py` showed that on real processes: the first lender got 200 for a loan of 100, and the second got nothing back.

| Option | Verdict |
|---|---|
| Racing changes meet on a second key, as refunds do | Not built. A change already uses its one second key so that it can be cancelled. |
| The share names the borrower's nonce | Not built. It is exact, but every payment takes that nonce, so a busy borrower's limit could never be lowered. |
| **The share names the nonce and balance of the lender's till** | Chosen. Every repayment passes through that till, and only changes of limits in one bucket touch it. The test passes with it. |

## A loan that was read before its till

A second reader broke that too. The teller read the loan, and then the tills. If it stalled between them while another call repaid the lender, it held the old loan with the new till. History then showed no debt, so a named lender counted as owed everything, and was paid out of the next loan: 6 of 30 borrowers, with one pause of a teller.

The teller now reads the tills before and after the loan and its history, and begins again if any has changed. Reading the loan later would not do, since a second lender's repayment could still fall between the loan and the history.
