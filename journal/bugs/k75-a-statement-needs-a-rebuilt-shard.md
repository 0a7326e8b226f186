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

Any other credit is followed back by `Client::debit_block`. It reads the block that sent the credit, and finds there either the debit or the arrival that was forwarded, and goes on from that arrival. This costs the feed of one block for each home on the way.

The payer's shard is still needed if it may itself have forwarded the credit: if it was a home of the payee between the first and the present, or was the first home and the payer has moved. It is also needed if the shards that would tell are stopped too.

## Tests

`a_statement_does_not_need_a_payers_shard_that_was_once_rebuilt`

`a_moved_accounts_statement_does_not_need_a_payers_shard_that_was_once_rebuilt`

`a_credit_that_cannot_have_been_forwarded_needs_no_rebuilt_shard`

`a_forwarded_credit_keeps_its_id_while_the_rebuilt_shard_is_stopped`

`a_credit_from_a_second_home_is_shown_while_that_rebuilt_shard_is_stopped` is expected to fail.
