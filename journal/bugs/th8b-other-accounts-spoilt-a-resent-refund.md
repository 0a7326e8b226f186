# TH8b. Other accounts spoilt the resend of a refund whose leg could not be read

## How it showed

**Found by** a reading of the fix of [TH8](th8-keys-of-the-release-are-refused.md), and then shown on a real ledger behind a proxy.

- A paid refund's resend got 409 `key_reused`, if another account had since claimed to refund that leg and had used the same key for anything else.
- It got 503 after its whole timeout, if any other account that was searched had a silent shard.

## Cause

The account that last claimed the leg was taken for its payee. And the key was looked up under a page of accounts in one call, which ended only with the slowest, and left no time to show the refund.

## Fix

What the last claimer's key gives is final only if that key's request is a refund of this leg. Anything else is the answer only once the leg is pruned and the search has found no true refund. Each account of the search has a call of its own, and the first refund ends it.

## Cost

A key that its payee has cancelled, or used for something else, gets 503 while the leg's shard is down. Once the leg is pruned, its answer waits for the search.

## Tests

`a_false_claimers_use_of_the_same_key_is_no_conflict`

`an_account_whose_shard_is_silent_does_not_hide_an_unindexed_refund`
