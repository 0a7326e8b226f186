# UC4. A lost keyed payment was never made again if its account had a new owner since

## How it showed

**Found by** an independent test of backups and restores.

A customer paid through a teller after the backup, and then got her own key. By the manual's steps the account had that owner again before the resend, which got 403 `not_owner`. The payee stayed unpaid.

## Cause

The manual let only a resend make a keyed payment again.

## Fix

The new owner makes it by nonce. That pays nothing twice, since a key that the backup has gets 409 `restored_ledger` whoever owns the account. Changing the owner only after the resends was weighed, but a stolen key could spend meanwhile.

## Test

`a_busy_ledger_with_every_kind_of_request_comes_back_with_the_same_books` has one such payment on each side of the backup, and follows the rule only if the manual has it.
