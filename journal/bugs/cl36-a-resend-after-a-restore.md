# CL36. A resend from before a restore called a paid payment unpaid

## How it showed

**Found by** whom is not recorded.

A payment was made after a backup. The ledger was restored, and the payment was signed again as the runbook says, which gave it the same nonce and a new salt.
The first run's resend then exited 4, which says that paying anew is safe. Had the nonce still been free, the resend itself would have paid a second time.

## Cause

No signature of the old ledger works in the new one, but the command signs each resend anew. Nothing in a nonce or a salt told which ledger it was for.

## Fix

A salt that the command makes begins with four bytes of the ledger's id. With a restored ledger, the command sends nothing for any other salt, and exits 7.
The libraries resend what they signed, which the new ledger refuses.

## Cost

A salt has 12 random bytes, and had 16. A restored ledger takes no salt that a user made up. A bare `--nonce` names no ledger, and was still signed until [CL40](cl40-a-bare-nonce-after-a-restore.md) was fixed.

## Tests

`a_resend_from_before_a_restore_does_not_call_unpaid_what_has_been_signed_again`

## Review

An independent review read the fix. Every salt that the command makes is marked, also after a lost race. A bare `--nonce` from before a restore is still signed, as the cost says.
