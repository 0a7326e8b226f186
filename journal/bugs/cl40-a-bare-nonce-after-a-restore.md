# CL40. A bare `--nonce` from before a restore paid a second time

## How it showed

**Found by** whom is not recorded.

`kedge pay 1 2 250 --nonce 1` was made after a backup. The ledger was restored, and the payment was signed again as the runbook says, which gave it nonce 0.
The first command was then run again, as a script that has saved its nonce does. Nonce 1 was free, so the payee was paid twice, with exit 0.

## Cause

The command signs each resend anew. [CL36](cl36-a-resend-after-a-restore.md) made a salt name its ledger, but a nonce alone names none, and only the runbook stood in the way.

## Fix

A restored ledger takes `--nonce` only with a salt of its own, or with the new flag `--ledger`, which gives the first 8 digits of its id. Otherwise nothing is sent, and the exit code is 7.
The flag names a ledger, and is no mere confirmation, so a script that has it is stopped again by the next restore.

## Cost

One flag. Whoever chooses his own nonces must add it after a restore. `kedge cancel` does not ask for it, since a cancellation pays nobody.

## Tests

`a_bare_nonce_from_before_a_restore_does_not_pay_what_has_been_signed_again`

## Review

An independent review looked for every use of `--nonce` in the documents, the tutorial, the Python client and the independent checks. None is on a restored ledger without a salt, so none is turned away.
