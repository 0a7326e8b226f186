# U19. An export showed a debtor as having money

## How it showed

**Found by** an independent reading of the journal.

A customer who owed 3.00 had a `balance` of 497.00.

## Cause

`balance` is the money on hand, and no column had what the customer owns.

## Fix

`kedge export --all` has a last column, `own_balance`, which is a teller's `balance`. The older columns are released, and keep their meaning.

## Cost

That export writes its rows to a temporary file twice. A statement still shows only the money on hand, with a line for each hold and each change of limit. A line's row has neither what was held nor what was lent then, and no block has the sum of an account's holds. So the index cannot be given them from its blocks.

## The attempt at statements

`balance` itself cannot change: 249b0461 documents it as the money on hand, and never below zero. So a teller's lines were given an `own_balance`, counted back from the present account past every later line.

The expected failure then passed. But each page had to read all the history after it:

| Lines in the statement | First page, before | With `own_balance` |
|---|---|---|
| 1,000 | 0.05 s | 0.15 s |
| 11,000 | 0.03 s | 0.31 s |
| 111,000 | 0.05 s | 5.1 s |

That was a debug build on a busy machine. A longer statement could not be read at all, and every page would need each later home. It was taken out again. Giving the field only near the present, or only on request, would avoid that, and was not built.

## The fix for statements

A figure that may have lent money in it is now called `funds` ([461](../decisions/461-lenders-and-funds-from-tills.md)).

## Tests

`an_export_shows_what_a_customer_owns_as_a_teller_does`

`test_no_balance_has_lent_money_in_it`
