# K74. A past balance needed the account's present shard

## How it showed

**Found by** a review of the known issues. **Part of it is open.**

`kedge balance --at` failed while a shard was down to which the account had moved later.

## Cause

The command read the present account for its currency. So did a node, unless the main shard said that there was only one.

## Fix

Both now use `Client::currencies_of`, which also takes the currency from the first kept lines of the account's statement. Failing that, the last former home shows the account as it was before it left.

## Cost

With several currencies, the present shard is still needed for an account that has no kept line at a former home, once the last of those has made 256 more blocks. An empty page of a statement needs it too, since later lines may be there.

The empty page cannot be mended. If the account was paid within its new home just before that stopped, the running shards are the same as if it was not, and the page must differ. A client can read no account from a hand-over, so an older currency takes a new question or a whole snapshot. Neither is built.

## Tests

`a_past_balance_needs_no_shard_that_its_account_moved_to_later`

`a_past_balance_needs_no_later_shard_though_the_first_lines_are_pruned`

`an_idle_accounts_past_balance_needs_no_shard_that_it_has_just_moved_to`

`an_idle_accounts_past_balance_needs_no_shard_that_it_moved_to_long_ago` is expected to fail.

`an_empty_page_needs_no_shard_that_its_account_has_moved_to` is expected to fail.
