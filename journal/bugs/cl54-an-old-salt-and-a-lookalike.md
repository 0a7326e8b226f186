# CL54. A resend with an earlier version's salt was told to pay anew after a lookalike

## How it showed

**Found by** an independent review of [CL42](cl42-a-resend-beside-its-first-run.md).

A run of the earlier version lost its nonce to an identical payment with no salt, and paid with a later one. A resend with its first line exited 9, and said to pay anew if it had never been sent without its salt.

## Cause

[CL42](cl42-a-resend-beside-its-first-run.md) warned of that version's later nonces after a conflict, and not after a lookalike. So half of [CL41](cl41-a-resend-with-a-lost-nonce.md) was back for such salts.

## Fix

Both get the same advice.

## Cost

None.

## Tests

`a_resend_with_an_earlier_versions_salt_warns_of_later_nonces_whatever_has_its_own`

## Review

An independent review of CL42 found and fixed this, and saw the test fail first. A second read the fix and ran its test, and found nothing. The exit code is 9 as before, and only the advice differs.
