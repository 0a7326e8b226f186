# KY5, MO2, MO8. A resent refund needed its payment

## How it showed

**Found by** an independent test of keys and tellers, and one of the rules of money.

Once a payment was pruned, a resend of its paid refund got 409 `not_kept`, which says that the key is free. While the payment's shard was down, neither a resend nor a cancellation gave the outcome.

## Cause

The scope of a refund's key is the leg's payee, which only the leg named.

## Fix

Members index each second key under its series, which for a refund is its leg. If the leg cannot be read, or takes half of the call's time, the teller asks every shard who has refunded it, and looks the key up under that account. A cancellation leaves `refund_of` out only if the leg cannot be read.

That wait was half a second at first. An independent test (TH10) showed that one paused member then cost a resend its `refund_of`.

A resent change of limit likewise needed its float's shard. It now gives the key's outcome if the float cannot be read.

A field that names the payee was considered. It would have left every existing caller with the wrong answer.

## Cost

One index row for each refund, and a new question, `last_in_series`. Blocks that an earlier build indexed have no such rows: see [TH8](th8-keys-of-the-release-are-refused.md). The leg's nonce is presumed from the id and `leg`, so the second leg of an exchange is not found in this way. Only the newest claim is given, so a signer's false claim can hide a true one.

## Tests

`a_refunds_key_gives_its_outcome_while_its_leg_cannot_be_read`

`a_limit_is_replayed_while_its_floats_shard_is_down`

TH10 has `test_a_resent_refund_names_its_leg_though_the_legs_leader_is_paused`.
