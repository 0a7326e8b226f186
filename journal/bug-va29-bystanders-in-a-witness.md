# VA29. Accounts that a block leaves alone take its proof past the memory budget

**This bug is open.**

## How it showed

This is what is left of [VA2](bug-va2-dear-witness.md). A block of 32,768 payments over random account numbers is proved within its budget of 49 MB.
Beside 500,000 more accounts that it does not touch, it takes 71 MB. A full block beside four million took 590 MB, of a budget of 393.

## Cause

Each account near a payer or a payee can put a hash that is not empty in the witness, and a prover holds the witness several times over. That was
up to 70 bytes for each such account. [The budget](../docs/limits.md#memory) has 1,500 bytes for each operation, whatever lies beside it.

## What was tried

The empty hashes were taken out of the witness, which removed the part that a payer could add at will. The others are needed to reach the root. The
prover's copies could be shared, which was not built. Another term in the budget would only restate the figure.

## Cost

Give each member 70 bytes more than its budget for each account that it holds, if its blocks can have tens of thousands of payments.

## Tests

`a_block_is_proved_within_that_budget_beside_accounts_that_it_leaves_alone` is expected to fail.
