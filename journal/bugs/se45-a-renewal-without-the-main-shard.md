# SE45. A renewal while the main shard was down shut a replacement out

## How it showed

**Found by** an independent review of [SE42](se42-a-renewal-that-replace-cannot-see.md).

An independent review of [SE42](se42-a-renewal-that-replace-cannot-see.md) stopped three main members, replaced a verifier, and renewed its certificate from an old copy of the operator's folder.
The new certificate was of a generation that the replacement had revoked. That is [TO6](to6-ed8-renewing-shuts-a-machine-out.md) again.

## Cause

Since SE42, `renew` took any node's answer to mean that it knew of every replacement. But that node may be behind, and a replacement that is made without the main shard is in no roster.

## Fix

`renew` goes by its clock, and warns, unless three main members answer.

## Cost

What is left of SE42 also applies while the main shard is down.

## Tests

- `an_old_copy_that_renews_while_the_main_shard_is_down_shuts_no_replacement_out`

## Review

An independent review found that the same can happen once the main shard is back, until it is told of the replacement: [SE46](se46-a-replacement-that-is-in-no-roster.md).
