# R5. A payment that was answered as final and credited came back after a rebuild

## How it showed

**Found by** a reading of the code, and reproduced by an independent test of losses.

An account was opened while its shard's proofs lagged, and was paid from another shard. The answer was `credited` and final. A rebuild lost the opening, and the payment then read as `returned`.

## Cause

A credit is reported before its own block is final, because its source sends a lost one again. That gives the same end only if the payee still exists.

## Fix

No member tells a receipt's end until its payee's opening is final. This is at the shard, so it holds for every client, also for old ones. At first the leader held the whole bundle back, which [stopped channels](tk5-updates-of-one-account-stopped-a-channel.md).

Having each client wait for the credit's own block would have added a proof's time to every payment between shards.

## Cost

The first payment from another shard to a new account waits for the opening's finality. Its own debit had to be final anyway, so this shows only while the payee's shard lags.

## Tests

- `a_credit_is_told_once_its_payees_opening_is_final_and_holds_up_no_other`
- `an_account_that_can_still_be_lost_is_paid_at_once_only_from_its_own_shard`
