# ZO1 and YC2. After a restore, a key that had paid nobody was called carried out

**Found by** two testers of the operator's tools, at 4a168be5 and 594fa110.

## How it showed

- ZO1: a payment came back before the backup. Its key got the very answer of one that was paid.
- YC2: a restore undid an exchange, and its resend was told "carried out; do not repeat it".

## Cause

A backup listed a key by its debit alone. And an exchange passed on the answer for another key, that of its dealer's opt-in, as its own. A read of a payee's key did the same with its notice.

## Fix

A backup lists legs and returns, and the answer has the field `effect`: see [decision 830](../decisions/830-a-restored-key-has-an-effect.md). An opt-in whose key is old takes the next key, and an old notice gives `unknown`.

An entry could still be called paid if its leg had come back before other shards' lists began. [Such a leg is now dated](../decisions/845-a-restore-says-only-what-it-knows.md#a-return-that-no-list-has).

## Cost

24 bytes in a backup for each leg of a request that leaves its shard, and a second pass over the lists in a restore.

## Tests

`an_old_key_is_known_on_every_route_and_says_whether_its_money_came_back`, `an_undone_exchange_is_not_answered_for_by_its_dealers_opt_in`, and `backup/effects_tests.rs`
