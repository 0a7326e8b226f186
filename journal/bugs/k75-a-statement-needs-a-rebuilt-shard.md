# K75. A teller's statement needed a payer's shard that had once been rebuilt

## How it showed

**Found by** a review of the known issues. **Part of it is open.**

## Cause

A transfer's id depends on whether its debit came before the rebuild. A credit's record does not say, so the teller looked the debit up.

## Fix

The credit's own block has the bundle that brought it, with the height that sent it. A new question, `sender_of`, reads that. A teller asks it if the payer's shard has not answered in 250 ms.

## Cost

A block is read for each such credit, or only for a page's first and last if they are on one side of the rebuild. A page of a moved account also costs its shard's map.

## What is left

The bundle of a forwarded credit says nothing of its debit. At first every credit to a moved account counted as such. But only a former home forwards, so after one move a credit from any other shard is now known to be direct.

A credit from a former home still needs the payer's shard, since its bundle is the same whether that home debited it or forwarded it. So does any credit after a second move, since the map does not name the homes between. Asking the former homes for those would make the page need them, and was not built.

## Tests

`a_statement_does_not_need_a_payers_shard_that_was_once_rebuilt`

`a_moved_accounts_statement_does_not_need_a_payers_shard_that_was_once_rebuilt`

`a_credit_from_a_former_home_is_shown_while_that_rebuilt_shard_is_stopped` is expected to fail.
