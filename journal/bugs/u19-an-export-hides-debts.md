# U19. An export showed a debtor as having money

## How it showed

**Found by** an independent reading of the journal.

A customer who owed 3.00 had a `balance` of 497.00.

## Cause

`balance` is the money on hand, and no column had what the customer owns.

## Fix

`kedge export --all` has a last column, `own_balance`, which is a teller's `balance`. The older columns are released, and keep their meaning.

## Cost

That export writes its rows to a temporary file twice. A statement still shows only the money on hand, with a line for each hold and each change of limit. A line's row has neither what was held nor what was lent then, and no block has the sum of an account's holds. Adding those to the index was not attempted.

## Tests

`an_export_shows_what_a_customer_owns_as_a_teller_does`

`a_statements_line_shows_what_its_customer_owns` is expected to fail.
