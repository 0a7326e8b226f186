# 461. The tills of a bucket show who lent, and which figures have a loan in them

**Problem.** An account records how much it was lent, but not by whom, and forgets the loan once it is repaid. So an imported overdraft was repaid to the float ([R12](../bugs/ld9-the-wrong-float.md)), and a customer who owed 3 had a statement's `balance` of 497 ([U19](../bugs/u19-an-export-hides-debts.md)).

**Decision.** Every loan and repayment by a teller passes through a till in the borrower's bucket. That till's statement has only changes of limit, and is pruned together with the borrower's. One new question gives an account's `lent` and those tills.

- **The lender** is a till's source, if the till's newest dealings with the borrower add up to at least what would be repaid. Otherwise the caller must name one. A name that history contradicts is refused.
- **A page has `funds`** if the account has a loan now, or has dealt with such a till since the page's oldest line. An imported line has no loan from a till, but its repayment is in one.

Only this was built, apart from the first row.

| Option | Why not |
|---|---|
| Count each line's own balance back from the present | It took 5.1 s a page at 111,000 lines. |
| Go by the account's present role | Old pages would show lent money as `balance` again as soon as the loan was repaid. |
| Keep the role `borrower` after repayment | One read would do. But it changes a rule of the transition function, and misses every line that has already ended. |
| Search the borrower's own statement | It is as long as the account is busy. |
| Find the tills by the floats' names | A statement would need the shards of those names, and would miss other lenders. |

**Cost.** A page of a statement takes one more read, and one for each lending till of its bucket. If the account has moved and its new shard is silent, its own lines at its former homes are searched for a loan. If those are pruned too, and the move is old, the read waits for the new shard.

**Two wrong guesses.** At first such an account simply got `funds`, and gRPC's `balance` was left out wherever `funds` was set. Under faults, accounts that had never borrowed then lost their `balance`, and protobuf's readers took it for zero. Now `funds` stands beside `balance` in protobuf.

**A failure that was blamed on this.** After this change, the statement of an account that had moved twice sometimes got 503 while its payer's rebuilt shard was down. The tills had no part in it, since they are all on the account's own shard. The store of a failed run showed one more block at the middle home, between the debit and the credit. `kedge move` returns before other shards have heard of the move, so the payer's shard had sent the credit to that home, which forwarded it. The id of a forwarded credit had always needed the payer's shard ([K75](../bugs/k75-a-statement-needs-a-rebuilt-shard.md)). The teller now follows such a credit back through the homes that forwarded it. Making `kedge move` wait would only have hidden this, because a payment during the move is forwarded too.

**What is left.** An export's `balance` is still the money on hand, because its rows must add up to the supply. It has `lent` and `own_balance` beside that with `--all`. Lines with several lenders were mended in [491](491-a-repayment-names-its-share.md).
