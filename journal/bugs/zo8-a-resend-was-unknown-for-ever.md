# ZO8. After a signed loss, a resent hold or entry got 504 at every try

**Found by** a tester of the operator's tools, at 4a168be5.

## How it showed

The blocks of some keys were lost for good. Their resends got `unknown`, which says to try again, until the keys lapsed and paid again.

## Cause

A teller let such a write expire, because a bare `not_kept` would be taken for a no.

## Fix

It answers 409 `not_kept` with the `outcome` `acknowledged`, and with the `effect` that the key's row shows. For an entry between buckets that is `unknown`, since the row says only that it set out.

## Test

`a_resend_whose_block_is_gone_is_told_for_good_what_its_key_did`
