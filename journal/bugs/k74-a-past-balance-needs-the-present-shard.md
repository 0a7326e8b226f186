# K74. A past balance needed the account's present shard

## How it showed

**Found by** a review of the known issues. **Part of it is open.**

`kedge balance --at` failed while a shard was down to which the account had moved later.

## Cause

The command read the present account for its currency. So did a node, unless the main shard said that there was only one.

## Fix

Both now use `Client::currencies_of`, which also takes the currency from the first kept lines of the account's statement.

## Cost

With several currencies, the present shard is still needed for an account that has no kept line at a former home. An empty page of a statement needs it too, since later lines may be there.

The empty page cannot be mended. If the account was paid within its new home just before that stopped, the running shards are the same as if it was not, and the page must differ. The currency could be read from the hand-over, while that is kept. That is not built.

## Tests

`a_past_balance_needs_no_shard_that_its_account_moved_to_later`

`a_past_balance_needs_no_later_shard_though_the_first_lines_are_pruned`

`an_empty_page_needs_no_shard_that_its_account_has_moved_to` is expected to fail.
