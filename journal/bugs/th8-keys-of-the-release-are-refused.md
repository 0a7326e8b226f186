# TH8. Calls that 249b0461 had paid were refused when they were resent

## How it showed

**Found by** an independent test of the upgrade.

A resent transfer whose metadata had a name twice got 400. A resent refund of a pruned payment got 409 `not_kept`. Both had been credited.

## Cause

New checks of the body came before the key. The same held for an array in place of a leg, and for a float in another currency. And blocks that the release indexed have no rows by which a refund is found from its leg.

## Fix

Those checks are now flaws (`http/flaws.rs`), which refuse a call only if its key is unused, or its name is free.

Before it says `not_kept`, a teller reads the statement of the leg's payer, whom the id names, and looks the key up under each account that has paid it. That also finds a true refund behind a false claim. If the token covers at most 1,024 accounts, the key is looked up under each of those instead, which also finds a refund that was declined or returned.

Indexing the window again was rejected, since a member answers for no key meanwhile, and a week takes hours.

## Cost

The search ended after 16 pages at first, so a paid refund that was further back still got `not_kept`. It now reads all that is kept of the statement, with a lookup for each payer in it. If the call's time runs out first, the answer is 503. So a refund of a very busy payer's pruned payment gets 503 in place of 409.

An old refund that was declined or returned left the payer no money, so a token for more accounts is still refused. Only a scan of every shard's key window would find it, on each refund of a pruned payment, and that was not built. A key that was cancelled also gets `not_kept`: only the pruned leg said whose key it is, and any account may have cancelled that text. A flawed call gets 503 in place of 400 while its shard is down.

## Tests

`a_used_key_gives_its_outcome_to_a_spelling_that_only_an_earlier_release_took`

`a_refund_that_no_member_has_indexed_by_its_leg_is_replayed_once_that_is_pruned`

`a_declined_refund_that_is_not_indexed_is_replayed_to_a_token_for_few_accounts`

`a_declined_refund_that_is_not_indexed_is_replayed_to_a_token_for_all_accounts` is expected to fail.
