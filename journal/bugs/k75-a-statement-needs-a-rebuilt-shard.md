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

After a second of silence, `Client::direct_senders` tells more, at the cost of a map from each other shard. A credit is direct after any number of moves if its sender was never the payee's home. So is one from the payee's first home, if no other shard has ever held the payer.

The payer's shard is still needed for a credit that was forwarded or may have been: one from a home between the first and the present, or from the first home if a payer on the page has moved. It is also needed if the shards that would tell are stopped too.

## Tests

`a_statement_does_not_need_a_payers_shard_that_was_once_rebuilt`

`a_moved_accounts_statement_does_not_need_a_payers_shard_that_was_once_rebuilt`

`a_credit_that_cannot_have_been_forwarded_needs_no_rebuilt_shard`

`a_credit_from_a_second_home_is_shown_while_that_rebuilt_shard_is_stopped` is expected to fail.
