# LS1. `kedge pay --wait acknowledged` waited for finality

## How it showed

**Found by** an independent test of losses.

With stalled proofs, a payment within one shard printed `acknowledged credited`, waited out its timeout, and exited 5.

## Cause

A payment to a real account is followed further, in case it is returned. Only `--wait credited` took a credit as the end.

## Fix

With `--wait acknowledged`, an acknowledgement that decides the payment ends it.

## Cost

None.

## Tests

- `an_account_that_can_still_be_lost_is_paid_at_once_only_from_its_own_shard`
