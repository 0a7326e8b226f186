# K75. A teller's statement needed a payer's shard that had once been rebuilt

## How it showed

**Found by** a review of the known issues. **Part of it is open.**

## Cause

A transfer's id depends on whether its debit came before the rebuild. A credit's record does not say, so the teller looked the debit up.

## Fix

The credit's own block has the bundle that brought it, with the height that sent it. A new question, `sender_of`, reads that. A teller asks it if the payer's shard has not answered in 250 ms.

## Cost

A block is read for each such credit, or only for a page's first and last if they are on one side of the rebuild. A credit to an account that has moved may have been forwarded, so its bundle says nothing of its debit. That still needs the payer's shard.

## Tests

`a_statement_does_not_need_a_payers_shard_that_was_once_rebuilt`
