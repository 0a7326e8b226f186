# SE14. Revocations used up a ledger's amendments

## How it showed

**Found by** an independent review of 38db579.

After 8,192 revocations, no token could be revoked, no shard added and no node moved. Changing 23 tokens a day reaches that in a year.

## Cause

Revocations shared one limit with all other amendments, and every call searched the whole list.

## Fix

Revocations have a limit of their own, 131,072, and an index. They can no longer stop any other amendment. Their own limit is fifteen years away at
that rate, and only tokens that expire would remove it.

## Cost

A full roster is 2.2 MB in each message that carries it. No running ledger was tried with one.

## Tests

- `after_8192_revocations_a_token_can_be_revoked_and_a_node_moved`

## Review

An independent review read the fix, and found nothing. It did not run a full roster either.
