# RV3 and CN5. On a restored ledger, an owner's resend was refused though it had paid

## How it showed

**Found by** independent tests of backups and of clients.

`kedge transfer pay --key` timed out, and said to send its key again. That exited 1, and only a run with a new key worked, which paid twice.

## Cause

Only a key that the same run had made was known to be new.

## Fix

A key that a command makes begins with the first 8 digits of the ledger's id, as a salt does, and such a key is taken. `--ledger` says the same of a caller's own key.

## Cost

A new key has 96 random bits in place of 128.

## Tests

`a_key_that_was_chosen_since_the_restore_is_taken_and_can_be_sent_again`
